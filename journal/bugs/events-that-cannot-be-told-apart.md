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
| **In the tracker, afresh from the reports that stand** | Chosen. Deleting and amending need no rules of their own. A snapshot keeps the reports as they came. |

The tracker did not know who had sent an event. It could have read `source`, but a stored match that is folded again would then get another score. So origins now add `touchline_source` as they store an event, and only that is read.
Pairing uses only events that a segment already shows, so the first promise is untouched.

## The first fix merged real incidents

A tester, a model, played some fifty stories of two sources, and found scores that had been right before any pairing. Each report, as it arrived, took the nearest earlier one that was free. We had thought that retractions needed no rules of their own, and that was wrong.

| Story | Gave | Cause |
|---|---|---|
| The supplier retracts a goal by mistake, and the desk enters it again. | 0-0 for 1-0 | It paired with the cancelled report. |
| The desk has only the second of two goals, which is disallowed. The supplier's backlog has both. | 0-0 for 1-0 | The first to arrive took the desk's report, 50 s away, before the one with the same stamp came. |
| The desk fills in a kick that the supplier missed, 56 s before that side's next. | 1-1 for 2-1 | It paired across the other side's kick. The supplier's stamp was also taken for a late one. |

**Fix.** `report_pairing.cpp` gives each two reports a weight, or none, and `best_matching.cpp` finds the heaviest matching of one source's reports with the incidents of the sources before it. That is the best one for two sources, and need not be for three.
It runs for every segment, so the reports are cut at each lull of a minute, and after 128 of them. That keeps the work in proportion to their number.
These options were weighed on paper, and only the last was built.

| Matching | Verdict |
|---|---|
| The nearest pair first, greedily | The cards of a melee have nearly one stamp. A report with no player takes the partner that a named one needs. |
| An alignment of the two sequences, as in a diff | Right for goals and kicks, but sources list simultaneous cards and substitutions in any order. |
| The most pairs | If one source has kicks 1 to 4 and the other 3 to 6, it shifts them by 56 s and loses two. |
| **The greatest weight, where a pair within 15 s outweighs dozens that are further apart** | Chosen. The gap is squared, so reports that are alike pair in order. |

A pair that is over 15 s apart needs a reason to think that one stamp is late, and any evidence against that parts it: a goal or kick in between, a retraction in between, or the late one being the supplier's. We know the supplier only as the source that has sent a period.
Only periods that are stamped before the report count. Otherwise a desk that sent `half_time` by hand would merge goals that had been apart.
Where the evidence is mixed we count twice, since an operator can see that and delete one.

A report that arrives after a retraction is a new incident.

The same tester found faults that were older. A kick that one source sent as a `goal` and the other as a `shootout_kick` counted twice. They now pair, but only after play, so that a penalty which is sent under the wrong type takes no goal away.
An equaliser that a desk stamped just after the whistle became a kick when the shoot-out began. It now stays a goal if it is alone in that minute.

**Measured.** The model test makes a match of 16 stoppages and 10 kicks, which two sources miss, mis-stamp and deliver in any order, within the manual's limits. The first fix got 202 of 300 seeds wrong. In 9 the score of play was wrong, in 4 kicks were lost, and nearly all the rest doubled kicks. Goals that the desk puts back were added to the model after that count. This fix gets none of 12,000 seeds wrong.
On a busy machine, figures took 0.07 ms of processor for 40 goals that were 33 s apart, and 71 ms for a wild feed of 1,000 that were a second apart.

## The matching undid two stories

The tester then found two stories that the first fix had got right.

**A desk that entered each kick 35 s late doubled them,** 6-4 for 3-2, because the other side's kick was stamped between each two reports. Always aligning the sequences would lose real kicks, as the table says.
But those stamps cannot be true: they put a kick 7 s after the other side's. So stamps are believed until one is impossible. In that passage, goals and kicks then pair across others, and nearness earns nothing. With the squared gap, that is the alignment in order with the most pairs.
A test plays six kicks, with one miss, at six paces from 20 to 60 s and every fifth second of lag up to 60. The matching alone got 28 of those 78 wrong, and this gets none.
The cost, which we reasoned and did not measure, is that one impossible stamp among true ones can pair two real kicks if each source has missed some.

**A supplier's backlog put back a goal that the desk had retracted.** A desk that enters a cancelled goal has seen the retraction and disagrees. A supplier has seen nothing, so its report now joins the cancelled one. The cost is that a desk which retracts a good goal, where it should have deleted its report, cancels the supplier's whichever came first.

## What remains

It has the same events as a true story. Each source may report only one of two like incidents: two yellow cards for one player within 15 s, or two goals within a minute of which the desk's is the second and names no other scorer. They count as one.
A desk that is two whole kicks late, in a shoot-out whose outcomes repeat, looks like one that began two kicks later, and two kicks too many count.
If both sources have sent periods, or neither has, we cannot say which is the supplier, and its backlog puts back a retracted goal until its own retraction comes.
Numbered events name no source, so a goal that is sent by hand into a numbered feed still counts twice.
An equaliser that is stamped over a minute after the whistle is taken for the first kick. Amending its stamp to when it was scored mends that.
One more could be mended. If a supplier retracts a goal and then deletes it, the desk's report counts again, because nothing is kept of a deleted one.

## The clock

**Tried.** The clock was stopped at 100:00 of the second half. That passes the test, but it showed 100:00 at 102:00 of a long stoppage. After an ordinary one it would still run for most of the break.

No rule can do better. A segment may use only events stamped at or before its own time, so it cannot look ahead to `extra_first`, and up to then the two stories are the same events.

**Tests.** `two_sources.*`, in `tests/overlay/repeated_reports_test.cpp`, and all of `report_pairing_test.cpp`. The `known_issue_*` tests there, and those in `football_test.cpp` for the numbered feed and the clock, are expected to fail.
