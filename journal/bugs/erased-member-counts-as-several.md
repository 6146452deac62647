# Open: a report counts each session of an erased member as a member

**Found by** the model that wrote the report.

**Cause.** An erasure gives all of a member's sessions the same blank in place of their member.

| Option, by reading | Why it was not built |
|---|---|
| Give the sessions one random stand-in | Whoever knows one of the member's sessions, as from a log, could then find all the others. That is what an erasure must prevent. |
| Count all blanks as one member | A thousand erased members would count as one. |
| Store how many members were erased | Each row needs its own count, by sponsor, period, country and language, and for one member those counts identify the sessions again. |

Impressions and seconds are exact. Only `members` is too high, by the erased members' further joins, and `frequency` too low.

**Test.** `sponsor_report.known_issue_each_session_of_an_erased_member_counts_as_a_member` is expected to fail.
