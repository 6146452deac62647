# Two joins at the member limit ended each other, and a third session too

**Found by** the ledger tester, a model.

**How it showed.** Five sessions were watching, and two more devices joined together. Both got 201 and then 403, and four were left.

**Cause.** Each join saw seven sessions, left itself out, and ended the two that ranked lowest. The other newcomer had not started
to fetch, so it was one of them.

**Fix.** A join never ends a newer one. If there is a newer one, it ranks itself as that one will rank it, and answers 429 if it is
among the surplus. So both choose the same sessions.

**Options.** Only sparing the newer join leaves four: the older ends two that watch, and is then ended. Leaving the newer join's share
to it is unsafe, since that join may never have seen this one.

**Test.** `MemberLimit.TwoJoinsTogetherAtTheLimitLeaveFiveSessions`.
