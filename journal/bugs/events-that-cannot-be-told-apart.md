# Open: a goal from two senders counts twice, and the clock runs through an unmarked break

**Found by** the models that wrote and tested the runbook.

**Cause.** In each case a true story has the same events. A goal that is sent by hand and then by the supplier, each with its own id and stamp, looks like two goals. A break before extra time that no event marks looks like added time.

## The goal

**Tried.** The tracker paired a goal with one of the same team that another sender had reported before it, and had stamped at the same time or a little later. Each goal was paired at most once.

It was judged on 392 stories with one real goal, or two that were 45, 90 or 600 s apart. The supplier sent each goal at once, in a backlog or never. If it was not on air, a desk sent it 10 s late, 55 s late, much later with its true time, or never.
The stories are not weighted by how often they happen.

| Pairs goals that are stamped within | Score too high | A real goal dropped |
|---|---|---|
| No pairing, as now | 237 | 0 |
| 120 s | 6 | 16 |
| 120 s, with the same scorer | 3 | 8 |
| 60 s, with the same scorer | 1 | 4 |
| 15 s, with the same scorer | 89 | 1 |

None was kept. No window is safe: a desk that is 55 s late with a goal which the supplier missed stamps it just after the supplier's next one. The operator sees a doubled goal arrive, and deletes one. A dropped goal would have been confirmed and then not shown.
An exact fix needs the sender to say that two events are one goal, which amending one of them to `deleted` already does.

## The clock

**Tried.** The clock was stopped at 100:00 of the second half. That passes the test, but it showed 100:00 at 102:00 of a long stoppage. After an ordinary one it would still run for most of the break.

No rule can do better. A segment may use only events stamped at or before its own time, so it cannot look ahead to `extra_first`, and up to then the two stories are the same events.

**Tests.** `football.known_issue_a_goal_that_is_sent_by_hand_and_by_the_supplier_counts_twice` and the next are expected to fail.
