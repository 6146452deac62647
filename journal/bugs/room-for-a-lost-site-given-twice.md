# A dead site's viewers were given their room twice

**How it showed.** On five sites of one edge, with HD across a network and a crowd that did not fit, the slowest segments came at about 70 s. One run had 7 late.
The site had been silent since 46 s, and returned at 70 s, so we blamed its return.

**That guess was wrong.** Each edge's metrics, recorded once a segment, showed that the slowest segment had been published at 69 s, before the return. It took 1,694 ms.
The origins had marked the site dead after 20 s. Five sites keep room for the loss of two, and four for the loss of one, so each edge's share rose from 60% to 75%.
The displaced viewers already filled that 15%. But the limit on joins leaves the displaced out, so the same room was offered again, and the waiting crowd took it.

| One edge | At 66 s | At 68 s | At 70 s | At 72 s |
|---|---|---|---|---|
| Share | 60% | 60% | 75% | 75% |
| Joins in those 2 s | 0 | 0 | 43 | 7 |
| Viewers | 806 | 811 | 853 | 860 |

**Options.**

| Option | Verdict |
|---|---|
| Count the displaced as an edge's own once their site is dead | Not built. Where the share falls or stays, as it does from six sites to five, it would also stop the joins that replace those who leave. |
| Keep the whole network's share until the site is removed | Not built. Four sites would stay at 60% long after the displaced had left. |
| Take what the loss has freed out of the room that is left for the displaced | Kept. It changes nothing where the share does not rise. |

In a simulation of five full sites, the death let 60 more join the 265 who were watching. The test in `stated_link_test.cpp` asks for at most 13.

**What it does not explain.** The first runs also had one late segment with no crowd. That case had two when it was played again, at 59 s, on a VM that lost 34% of its time to its host just then.
With the fix it had [44 at one edge, 7 s after the return](../the-whole-final.md#on-zen-3), which we could not trace.

## An edge with few of the displaced

When [the crowd's simulation was tried on the real feed](../upload-to-viewer.md#the-crowd-on-the-real-feed), 18 joined where the test allows 13. The usual rig failed too, on 10 seeds of 20, so its one seed had hidden the bug.

Each edge's counts, printed once a second, gave the cause. Three edges had taken the displaced, and had 70 to 75 viewers. The fourth had 54.
When the share rose, its plain limit rose to 68, and it filled up. The freed room is taken out of only the limit beside guests, which an edge consults once the plain limit is used up.
Nobody is late then. But the 283 viewers no longer fit when a second site goes silent.

| Change, on the real feed | Admitted, over 20 seeds | After a second site goes silent, on one seed |
|---|---|---|
| None | 277 to 288 | 38 segments late, and 5 viewers still behind after 20 s |
| Always take `any_slot` from the limit beside guests | The same, seed for seed. The easier levels of room still let joins in. | Not played |
| Cap every level but the reserve at that limit | 271 or 272 | 12 late, with a longest wait of 8 s, and none behind |

The last was not kept, since it walks an edge's shards each time that its load is asked for.

**Fix.** Joins now stop at [the sum of the network's limits](returned-edge-gave-away-the-reserve.md), so one edge's free places are kept for the others' excess. The test plays the worst seed too.
