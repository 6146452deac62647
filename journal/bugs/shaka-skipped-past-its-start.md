# Shaka skipped the first 5 s of `master.m3u8?start=N`

**Found by** the tester of viewing, a model.

**Cause.** Shaka takes a live playlist with no type for a window that slides with the clock. Its playhead left that window at once, and it jumped ahead.

**Fix.** For a page's script, a long playlist is of type `EVENT` while it still has its start. Listing a few segments before N was not built, since there are none before 0.

**Cost.** If the match outlasts `rewind_s`, the list loses its head, and the tag with it. HLS does not allow that of an `EVENT`, so no other player is given the tag.

**Test.** "stock players start where they are told…", in `tests/web/rewind.test.js`.
