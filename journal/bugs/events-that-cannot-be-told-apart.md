# A goal from two senders counted twice. Open: the clock runs through an unmarked break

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

At first none was kept, since no window is safe: a desk that is 55 s late with a goal which the supplier missed stamps it just after the supplier's next one.
That weighed the stories equally, which was the mistake. The doubled goal is what happens every time that the runbook is followed. The dropped one needs one player to score twice within a minute, and the supplier to miss exactly one of those for good.

**Fix.** The fourth row, with these additions. They are reasoned, and the 392 stories were not played again.

- Stamps up to 15 s apart, either way, are one goal whoever is named. Clocks differ, deflections are disputed, and no side scores twice that fast.
- A later report that is stamped over 15 s later is another goal. It may be a desk's needless one, but the operator can see that and delete it, and could not see a dropped one.
- Cards, substitutions and kicks are paired too. A yellow card that was sent twice used to send the player off.
- A scorer who is corrected afterwards does not part the two reports.

| Where to pair | Verdict |
|---|---|
| At the origin, by turning the second report into an amendment of the first | The earlier runbook has the desk delete its goal afterwards, which would then delete both. |
| **In the tracker, afresh from the reports that stand** | Chosen. Deleting, amending and retracting need no rules of their own. A snapshot keeps the reports as they came. |

The tracker did not know who had sent an event. It could have read `source`, but a stored match that is folded again would then get another score. So origins now add `touchline_source` as they store an event, and only that is read.
Pairing uses only events that a segment already shows, so the first promise is untouched.

## The clock

**Tried.** The clock was stopped at 100:00 of the second half. That passes the test, but it showed 100:00 at 102:00 of a long stoppage. After an ordinary one it would still run for most of the break.

No rule can do better. A segment may use only events stamped at or before its own time, so it cannot look ahead to `extra_first`, and up to then the two stories are the same events.

**Tests.** `two_sources.*`, in `tests/overlay/repeated_reports_test.cpp`. `football.known_issue_the_clock_runs_through_a_break_that_no_event_marks` is expected to fail.
