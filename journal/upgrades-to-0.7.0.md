# Upgrading 0.5.0 and 0.6.0 to 0.7.0

Each run is `python3 -m independent relocate OLD NEW --by-changelog`, on five sites of one edge, with viewers watching throughout. The old programs are builds of 28c9a5b and 7e6ba0cf.
The runs with the move have 300 viewers and made-up video. They go on to three regions at 80 ms, lose one, and read the final bills.

| From | Run and seed | Cores | Segments | Result |
|---|---|---|---|---|
| 0.6.0 | With the move, 9061 | Four of its own | 117,645 | None was late, the longest wait was 321 ms, and the bills were exact. It broke `nodes.no_recovery` by the check's own mistake (1), and `events.list` until the judge was mended (2). |
| 0.6.0 | `contract`, 9062 | Starved | 22,671 | **Failed** 795 times. Most were about time, and (2) and (3) showed. |
| 0.6.0 | The same | Four of its own | 23,193 | None was late. **One viewer's ad changed in its middle** (4). The 22 other findings were of the match in place of the rest of an ad, most of them after a slate (3). |
| 0.6.0 | The same, with (4) mended | Four of its own | 22,667 | None was late. **Failed:** two viewers who went back got another ad, with receipts, and the ads' totals were wrong (6). The closing readings were incomplete, which was not traced. |
| 0.5.0 | `ladders`, 9052 | Starved | 7,597 | **Failed** 288 times, about time, (2) and (5) |
| 0.5.0 | The same | Four, shared with the next but one | 6,947 | None was late. **46 parts had the wrong sponsor** (5). |
| 0.5.0 | With the move, 9051 | Starved | 120,532 | **Failed:** 1,489 were late, the closing readings ran out of time, and (1) showed. |
| 0.5.0 | The same | Four, shared | 102,724 | **Failed:** 170 were late, and one confirmation. The three that were read came while the other run's judge filled those cores with ffmpeg. The bills were exact. |
| 0.5.0 | The same | Four of its own | 98,822 | Passed. The longest wait was 714 ms, and the bills were exact. |

1. **The check had no supervisor.** When the third region joins, the first has half of the origins, so its newest etcd member ends and must be started again. The changelog says so. The check now does that, for that member alone.
2. **Earlier origins count yellow cards in the feed's order,** and 0.7.0 by their stamps. What a segment shows is fixed when it is published, so the judge takes either for a segment that an old origin may have published.
3. **The judge was behind the manual on ads.** The rest of an ad that a viewer jumps into earns nothing, and a viewer who was sent the match for some of an ad keeps the match. The suite `contract` is not in `make test`, so nobody had seen that. Our first mend also excused the match after a slate, which the manual does not, and a second reader caught it. The next run had no such case.
4. **The upgraded edge wrote house ads over a decision of 0.6.0,** when only old replicas had answered its promise. That [has been mended](bugs/upgraded-edge-replaced-an-ad-decision.md).
5. **All of them were parts from edges that still ran 0.5.0,** and the first came before anything had been upgraded.
6. See [its entry](bugs/rewound-ads-earned-again-in-a-mixed-cluster.md).

## What `make test` leaves unjudged

`make test` only counts five rules of time under overload, and excuses slowness that the record puts down to a busy host. To see whether that hides anything, we ran `overload` once with no excuse, with seed 1, on four cores of its own.

| Rule | Result |
|---|---|
| `delay.video`, `delay.confirmation` and `overload.late` | Held |
| `delay.overlays` | **Broken:** ten segments were still plain when overlays should have been back |
| `overload.silent` | **Broken:** 742 of 6,863 answers began late in the squeeze, and 11 of 5,976 on the starved core |

So that test is not as strict as the promises, and two of the five cannot be put back yet. One run does not show that the other three would hold beside the other tests, so they are still only counted. The suites in [the long form](../tests/independent/PROMISES.md) have no such excuse.

## The data of 0.6.0

`tests/operating/test_released.py` opens a cluster that the real 0.6.0 wrote, and restores its backup. It has one encrypted replay on the disks, and one live match in a bucket, with rotating keys, a package and an ad that was watched.
Every segment decrypts to what was published, under the keys that 0.6.0 gave out. The old session is shown the same sponsors and ad, the old creative plays in a new break, and a deletion empties the bucket. It found no fault.
