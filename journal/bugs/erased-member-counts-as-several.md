# Open: a report counts each session of an erased member as a member

**Found by** the model that wrote the report.

**Cause.** An erasure gives all of a member's sessions the same blank in place of their member.

**Tried: one random stand-in for each erasure.** In a simulation, ten members with three sessions each were erased, and the list of viewers then had exactly ten. But the same list led from any one session to the member's other two.
A logged URL names its member, so one line of a log would undo the erasure for the whole match. It was not kept.

**Every exact count gives some of that away.** Suppose that erased members had three sessions, two in one country and one in another. If the first country's row has one member, those two sessions were the same person's. The count is the very fact that an erasure takes out.

| Other option, by reading | Why not |
|---|---|
| Count all blanks as one member | A thousand erased members would count as one. |
| Mark each session but the member's first as a repeat | A row that has only a later session would have impressions and no member. |
| Keep such a mark for each sponsor, period, country and language | It gives away least, but still says which sessions overlap. It would also fix a report's rows in the ledger, and leave the plot of time for each member wrong. |

**What was kept.** The report now says how many sessions have no known member, and so how far a count of members may be out. Impressions and seconds are exact.

**Tests.** `sponsor_report.says_how_far…`. `sponsor_report.known_issue_each_session_of_an_erased_member_counts_as_a_member` is expected to fail.
