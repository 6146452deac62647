# The whole final after the redesign: where the time goes

**The questions,** set before the runs:

1. On 36 hosts: do the budgets hold in sites of 25 real edges with 1,200 viewers each, and have bundles lengthened the typical wait?
   One machine can play that many edges, or that many viewers an edge, but not both. This run also tries the scripts before they hold 240 hosts.
2. On 36 hosts again: do the viewer loops' halves and the judging of starved machines hold where time is really stolen? A fault in them would waste the large run.
3. On 240 hosts: does the main job now run to its end with 1.2 million viewers, through the loss of two sites and the leading origin, and where does its time go?
   [Release 0.7.0 collapsed there](full-size-on-0.7.0.md), and only that size shows what grows with the number of edges.

## Two runs on 36 hosts

Both played `final_silent.toml` with two thirds stock players, 6 sites of 25 and `--duration 150`: 180,000 viewers, and one site silent from 117 to 133 s. Each was played once, on different
shared VMs of 6 vCPUs, and the second had slower processors. So compare their counts, and not their times.

| | 078c5103: the budgets alone | b678ba97: with the loops' halves, and starved machines judged |
|---|---|---|
| The limit for an edge's burst, ms | 43 | 51 |
| A burst in calm: half, 90%, 99% and all of the edges, ms | 90 / 120 / 150 / 150 | 110 / 140 / 180 / 190 |
| A segment in calm: typical and slowest 1%, ms | 41, 155 | 62, 176 |
| The same as the site goes silent | 61, 1,909 | 77, 215 |
| Late, apart from stalled viewers; and those | 1,446; 12,348 | 1; 935 |
| Plain | 4,036 | 58 |
| Joins refused, with room for them | 310 | 666 |
| A join: typical and slowest 1%, ms | 122, 288 | 275, 613 |
| An edge's messages a second: first joins, calm, after a goal | 414, 221, 328 | 271, 206, 215 |
| Impressions | 9,622,462, exact | 9,614,594, exact |

- **Bundles had not made the typical wait 70 to 90 ms,** as runs on one busy machine had suggested.
- **One host made all of the first run's late segments.** From 114 s it lost half to two thirds of its time. Its edges' delay read only 0.14 to 0.32 s for 8 s, so they took displaced viewers, and one
  grew from 1,261 to 1,620. They shed viewers ten seconds later. Once nearly empty they looked well, and one's limit climbed from 89 to 1,022 while it was still starved.
  That is why [a site now judges its machines](slow-machines.md) by how much time they lose.
- The second run's worst host was not as bad for as long, so the fall in late segments is only partly the change's.
- Sharing envelopes cut the messages of joins and of a goal's changes, and cost a join 150 ms.
