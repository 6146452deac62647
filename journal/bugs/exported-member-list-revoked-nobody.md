# `revoke --members-from` reported success for an exported list, and revoked nobody

**Found by** the model that tested a match day.

**How it showed.** With quotes round each name, a second column, a byte order mark in mid-file or a no-break space after a name, the
command said that the members could no longer watch. Their next joins got 201.

**Cause.** Any text can be a `sub`, and a member may be revoked before ever joining, so nothing downstream can notice a misread one.
The reader stripped only ASCII space and one leading mark. Three other readers of people's files each had their own, shorter list of what to strip:
those of a publisher's token, `rotate --value-file` and the key service's headers.

**Fix.** All of them go through `util::lines_of_text`, which refuses what is not UTF-8, and trims each line by Unicode's own classes of space and
invisible marks. A list is read as CSV of one column, and a line that could mean two things refuses the whole file.

Taking the first of several columns was rejected: an export as often begins with a row number, and that would be the same silent miss. A CSV
library was rejected for a like reason, since it would take `ann;2027` for one field.

**Cost.** A `sub` with a comma, semicolon or space must now be quoted. A heading is still taken for a member, which shuts nobody out.

**Found by the model that tested the fix.** Trimming every ignorable code point cut the end off a `sub` that ends in an emoji. Only zero-width spaces and marks of direction are trimmed now.

**Test.** `member_list_test.cpp`, `text_file_test.cpp` and `member_list_fuzz.cpp`.
