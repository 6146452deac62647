# Open: a goal from two senders counts twice, and the clock runs through an unmarked break

**Found by** the models that wrote and tested the runbook.

**Cause.** In each case a true story has the same events. A goal that is sent by hand and then by the supplier, each with its own id and stamp, looks like two goals. A break before extra time that no event marks looks like added time.

| Option, by reading | What it breaks |
|---|---|
| Join one team's goals that are stamped within a minute | Teams have scored twice within that time, and a goal that is entered by hand can be stamped later still. A goal would be dropped with no sign, where now the operator sees it twice and deletes one. |
| Stop the clock some minutes after the 90 | A long stoppage would stop it during play. |

**Tests.** `football.known_issue_a_goal_that_is_sent_by_hand_and_by_the_supplier_counts_twice` and the next are expected to fail.
