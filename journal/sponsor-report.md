# A sponsor's report from a million sessions

## The problem

Reach counts members, and one member's sessions lie in different shards. So the shards' sums are not enough, and something must see every session. With [packages](packages.md), a million sessions have about 160 million runs.

| Option | Verdict |
|---|---|
| Read the export by session | It would be about 7 GB of JSON. Not built. |
| A HyperLogLog sketch in each shard | It would be quick, but reach would be an estimate beside an exact bill. Not built. |
| **Replicas condense each session to one sponsor's counts by period** | Chosen. The command sorts those by member, and counts every row in one pass. |

The pages read the same copy of the runs that the final totals were added up from. The command checks its sum against those totals all the same.

## Times

`bench/report_speed.py` puts the sessions on three edges, each of which then holds all of them. The host's cores were overloaded by other work, about four times over, and that load varied. So these
times are upper bounds, and the gains between rows are rough.

| Sessions | Version | Before the bill, s | The bill, s | From the final bill, s |
|---|---|---|---|---|
| 100,000 | The first | 6.0, 5.2, 3.8 | 83 | 6.4, 9.2, 8.6 |
| 100,000 | With the four changes below | 3.0, 2.6, 2.6 | 12 | 4.6, 3.6, 3.2 |
| 1,000,000 | Without the fourth | Failed | | |
| 1,000,000 | With all four | 18.2, 15.3, 18.1, 22.6, 20.1, 16.7 | 77 | 30.9, 26.6, 24.8 |

The changes were not timed one by one.

1. A page asked 16 shards, and threw away 15 answers if the first shard filled it. It now asks the first alone.
2. A session's billed runs are encoded in an arena, and no longer with an allocation for each.
3. A bill was begun again after 15 s, then 30 s, and so on. With a package, the origins now allow it a second more for each million runs.
4. The plot took its figures from `by=stretch`, which reads whole partitions in one turn of an edge's loop. At 160 million runs an edge that timed out. The pages now carry those sums.

On 12 idle cores, with the data in memory, a million sessions took 14.7, 12.2 and 12.0 s before the bill, and 13.0, 13.8 and 13.4 s from it. The bill took 57 s.
On 59b23d5a, with 20 cores that were busy with other work, they took 23.7, 14.4 and 13.2 s, and then 15.3, 14.1 and 15.4 s. That bill took 78 s.

`by=stretch` and `delivered` paused an edge for 0.35 s for each 100,000 sessions, and timed out at a million. Keeping sums by stretch as receipts merge would have made every receipt pay for a rare read.
So replicas now answer them in pages of 50,000 runs, or one bucket. At a million sessions `by=stretch` takes 2.4 s, and the longest that another request waited meanwhile was 67 ms.

## The frame

A frame that the command drew would prove nothing, so it fetches one as a viewer. But sessions close a minute before the totals are final. Keeping a segment at the origins for good was weighed. It would need a new route
to the video of a protected match, so the command keeps the frame beside the page instead.

ffmpeg 5.1 could not decrypt a segment of several parts from a file in which it can seek, and can once seeking is turned off.

## Totals while a bill is written

`bench/report_speed.py` asks one origin for the totals four times a second while the bill becomes final. In one run of 47ae1c9f, with 400,000 sessions on an overloaded host, the bill took 85 s. The longest time without totals was 17.2 s, of which 15 s are by design. So a slow bill did not keep them from being read within 30 s. A million sessions were not tried this way.
