# A rehearsal that survives what it measures

## The problem

[The collapse of the whole final](full-size-on-0.7.0.md) took the rehearsal with it, and the runs that did end were hard to read.

| What happened | Why |
|---|---|
| There was no report two minutes after the play. | The coordinator waited without limit for every worker that was still talking. A worker sent 30 viewers away in each turn of its loop, however long a turn took. The audit would then have asked about 24,000 sessions, 128 at a time, for up to 12 s each: over half an hour. |
| One starved host printed 616 of 2,090 findings. | A viewer who cannot run looks like a late edge. |
| The control lost 31,209 segments, nearly all for good. | From reading: the lean server kept 8 segments and hung up on a request for an older one, so a viewer who had stalled for 16 s never came back. A segment that failed to reach one host was not sent again either. |
| The control played no stock players. | The lean server had no playlist. |
| Two crashed edges of five broke promise 3, in 6 runs of 9, though all was counted. | The audit asked four nodes at random about a session, and took four silences for a loss. |
| The table took two scripts that were not in the project, with their windows typed in. | |

## Decisions

**Every wait of the coordinator has a limit,** and what is missing makes the run incomplete, not wrong. With a worker's last records missing, the audit still knows that a total must not be below what was confirmed. It no longer knows a ceiling.

**A stall is measured where it happens.** Each worker logs the times for which its 10 ms tick was over 20 ms late. We considered a host's stolen time, but that misses a frozen or overloaded process, and says nothing of which wait it fell in.
A late segment is the viewer's if the stalls within its wait cover all its excess. That alone would not do for a viewer a minute behind on a host that runs 30% of the time, so half of the wait is also enough. Under 300 ms excuses nothing.
The rule can blame the viewer when an edge was slow too, so these segments stay in `late`.

**The lean server keeps bases for as long as an edge does,** and drops only the composites after 8 segments. The other way was to answer 410 and let the viewer skip, which would have flattered the control.

**Hosts fold their own records.** Each reads its threads every 20 ms during a phase, and adds the readings up by their place in the 2 s period. A host of two edges left 13 KB for four phases.
The phases follow from the scenario, so the hosts and the table agree without being told. This replaced `bench/time_table`, which did the same for one machine by other code. What went with it is the pinning of each edge to a core.

**`packets_s` uses the traffic shaper,** with 60,000 bytes added to each packet's weight, since that can queue where a packet filter's limit can only drop. A packet of 64 KB counts as two.

## Results

These are single runs of `one_machine.py`: nine namespaces, ten edges and 1,200 viewers, two thirds of them stock. Nothing here has been played on many hosts yet.

| What was done | Outcome |
|---|---|
| A site and the leading origin isolated for 10 s | None late, and 25,177 impressions exact. The edges' own records and the report's `node_messages` give 287 and 288 for an edge in a calm second. |
| One worker frozen for 6 s, and then another host killed with its edges and its worker | A report 22 s after the end, marked incomplete. All 328 late segments were `late_at_viewer`, both edges were named with their time, and no impression was called lost. |
| The same, and all the other edges frozen 4 s before the end, so that no viewer could leave | A report 108 s after the end. Of 1,672 late segments, 347 were the viewer's. The age of the totals was a violation, and the 99 unread sessions were not. |
| The control, with one worker frozen for 22 s | All 2,251 late segments were `late_at_viewer`. Segments came at the full rate again 2 s after the thaw. Four were still owed at the end, too few for a viewer who was lost, and probably a slow viewer's own stall. |

No run here had a worker that kept reporting but could not finish, so the coordinator's limit of a minute has not been seen to end one.
