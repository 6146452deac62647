# Origins in three regions

Release 0.5.0 needed its origins within 20 ms. At 150 ms a quarter of their health checks failed with no fault, and an emptied one never rejoined, because
a member allowed 500 ms for a probe that takes seven round trips. [The manual](../docs/regions.md#how-long-it-takes) has today's figures. R is the round trip between regions.

## The floor

Bytes are in a second region after R. A seal takes R more at etcd's leader, 2R through the member beside another origin, and 3R through a far follower.
Sending the seal together with the bytes would make it R in all, but a seal could then outlive its only copy, and a sealed segment cannot be skipped. That was
not built. So the floor is 2R, and the product is 9 ms above it.

| Step | Round trips, measured | What it needs |
|---|---|---|
| 0.5.0 | 3 or 4 | |
| The leader moves to the origin that seals most | Still 4, in three runs of three at 80 ms | `video_writers.h` |
| That origin also goes back to its own member | 2 | `etcd_gateway::own_member_answers` |

The second row was a surprise. The gateway preferred whichever member had answered last. At a distance some call is always in flight, so a far member's answer
undid each return to the near one. Now only an answer to a repeated call changes the preference.

## What counts as safe

Any two disks used to count. With five origins, both could be in one region. Counting regions would mend that for bytes, but etcd counts only members.
So both now use a majority, and no one of three regions may hold a majority. That one rule covers both, and five origins survive any two.

## Reads cost twice what was guessed

The first timings took a follower's read for 2R. Origins then turned unhealthy three times in 170 s, while no fault was on. A member has only one question
to the leader open at a time, so a read that has just missed it takes 4R. A poll that finds an unknown write reads twice. And a gap of over 500 ms between answers makes an origin
read again through the log, in case the member was paused.

| Option | Outcome |
|---|---|
| A lease of 1 s and 12R | A cut-off origin would vouch for 2.8 s. Not built. |
| Read through the log always | A flat 2R, for a flush at each poll. Not built. |
| **Send a poll every 250 ms, without waiting for the last** | Chosen. No health check of 3,550 failed. Within one region there is still one poll at a time. |

## Elections

etcd advises a timeout of ten round trips. The first choice was 300 ms and 2R, to make split votes rare. Two followers split the vote if they time out within R/2 of each other.
But a longer timeout makes every attempt dearer, and video has 2.3 s in all.

| Timeout at 150 ms | Chance of a split, by arithmetic | An attempt | Worst confirmation in four losses | Late losses |
|---|---|---|---|---|
| 600 ms | 23% | 950 ms | 2.6 s | 2 |
| **350 ms** | 38% | 620 ms | 2.0 s | 1 |

The second row also repeats a lost write as soon as a member says that its leader has changed. The two changes were not timed apart, and the host was busy in both runs.
Pre-vote keeps a short timeout from deposing a leader that one follower still hears.

That left two splits in a row, in about one loss in seven. The tail is long: in one of twelve later losses the election took 3.5 s, and a confirmation 5.0 s.

**The wrong guess** was that different timeouts could not help, since a follower ignores all votes until its own timeout has passed. That holds only for the first attempt. After a split neither is a follower, and the shorter timeout usually wins alone.
`experiments/regions/elections.py` models this, and `real_elections.py` freezes the leader of three bare members 150 ms apart. These ran side by side on a busy host.

| Timeouts | Elections | Median | Over 1.7 s | By the model | Over 2.5 s | Longest |
|---|---|---|---|---|---|---|
| All 350 ms | 674 | 846 ms | 15.7% | 15% | 5.5% | 5.6 s |
| 300, 450 and 600 | 142 | 1,074 ms | 10.6% | | 1.4% | 2.7 s |
| 300, 350 and 450 | 346 | 881 ms | 9.2% | 7.6% | 1.2% | 3.2 s |
| 250, 400 and 600 | 148 | 1,062 ms | 8.1% | | 1.4% | 3.5 s |
| **250, 350 and 450** | 431 | 851 ms | 5.6% | 5.0% | 0.7% | 3.4 s |

So each region now has its own. The price is that one region's leader steps down after hearing nobody for 250 ms. At 80 ms the timeouts differ by one tick, which was not timed.
The model was later run for every three timeouts from 250 to 1,250 ms, in whole ticks. None beat these, at 5.2%, and the best pair of survivors was still late in 1.8%.
Only a way to name the next leader would end the splits, and etcd 3.4 has none once the leader is gone. An origin could hand its member Raft's own message for that, through the peer port. That was not built: the protocol is etcd's private one, and the message skips the pre-vote, so a member that was only cut off would depose a sound leader.
`election_test.cpp` runs the model on the product's timeouts, as an expected failure. At 80 ms the model has 1.2% of elections take over 1.7 s, though the steps after an election are quicker there.

## The nearest origin

Origins could have had places on the sites' plane. But a heartbeat is already dated by its receiver's clock, and never later than the truth, so its age on arrival is the
round trip. That needs no setting, and works with origins of 0.5.0. The simulation then showed a site that had lost its origin asking the farthest one for the missing segment,
which took 310 ms. It now asks the nearest.

## Checked by the independent judge

| Run | Host | Result |
|---|---|---|
| Three origins at 150 ms, twelve losses of a region with two sites | Busy | Nothing lost, and no viewer waited over 1.7 s for a confirmed segment. In two losses a confirmation took 2.1 and 2.2 s, where the judge allows 2 s. |
| Five origins at 80 ms, the same losses | Starved, with a load of 100 on 20 cores | Nothing lost. 54 segments were late, and one confirmation took 2.07 s. |
| The same seed | Its own cores | No violation. The slowest confirmation took 1.0 s. |
| From 0.5.0 in one region to three at 80 ms | Its own cores | Nothing lost or late. While edges of both releases ran, they worded a retracted goal differently, which broke `bytes.descriptors_differ`. The judge lets that one text differ at an edge of 0.5.0. |
| Three origins at 80 ms, twelve losses | Starved, so that the recorder's own timers were over 1 s late | Nothing lost. Eleven viewers got one segment after 2.9 s. |
| The same seed | Its own cores | No violation. The slowest confirmation took 1.0 s. |
| Three origins at 150 ms, twelve losses, with equal election timeouts | Its own cores | Nothing lost, and no viewer waited over 1.5 s for a confirmed segment. In one loss a confirmation took 5.0 s. |
| From 0.5.0 by the changelog's steps, and on to three regions | Starved | No violation in 55,752 segments and 7,818 changes. |
| The same with another seed, on later code | Starved | The first try [ended in mid-upgrade](bugs/restart-gave-up-at-one-unanswered-poll.md). After that fix nothing was lost or wrong. Seventeen answers were late, by up to 1.4 s, and the one that was traced fell in 4 s of the recorder's own stalls. |
| With each region's own election timeout: 18 losses of three origins at 150 ms, and 18 of five at 80 ms | Starved, with the recorder up to 3.5 s late | Nothing lost or wrong. All five runs broke the limits on time: 130 late answers, and 24 confirmations of 2.0 to 5.1 s. In the three whose logs were read, a leader stepped down only when it was cut off. **None was run on cores of its own.** |
| With gRPC, at c98fb3fe: twelve losses each of three origins at 80 ms, twice, and of five | Busy, but for one on its own cores | No violation |
| The same code: twelve losses at 150 ms | Busy, and then starved | Nothing lost, and nothing late at a loss. Twenty seconds after a wipe, as its member rejoined, one confirmation took 3.2 s and seven answers were late. Another test was starting 1,000 edges on those cores, so the cause is not certain. |
| The same code: from 0.5.0 by the changelog's steps, and on to three regions | The same, with a load of up to 1,300 | Nothing lost or wrong in 53,029 segments. 227 were late, and so were 22 confirmations of receipts. The six that were read fell within that other test. |
| The same code and seed | Busy | No violation in 52,185 segments and 7,427 changes. No viewer waited over 201 ms. |
| At 59b23d5a, with 150 viewers: twelve losses each of three origins and of five, at 80 ms | Busy | No violation. The slowest confirmation took 1.4 s. |
| The same code: twelve losses at 150 ms | Busy | Nothing lost, and no viewer waited over 1.2 s for a confirmed segment. **The run failed,** since in two losses confirmations took 2.1 and 2.4 s. That fits a [split election](#elections), but etcd's logs did not show the votes. |
| The same code: from 0.5.0 by the changelog's steps, and on to three regions | Busy, and at times starved | **The run failed.** Four of 101,115 segments were late, and the three that were read took 2.9 s while the cores were full. The recorder also ran out of time before it had read all 1,778 sessions' impressions, as it still asks origins that were removed. So the final sum was not checked. Nothing that was read was lost or wrong. |
| The same code: twelve losses at 150 ms, with a new seed | Starved: four cores also ran a compiler and two other runs | **The run failed.** 118 segments, 31 confirmations of receipts and 15 of segments were late, and six plain segments lacked their viewers' choices. Nothing was lost. |
| The same seed | Four cores of its own | No violation. The slowest confirmation took 1.8 s, and no viewer waited over 1.4 s for a confirmed segment. Twelve losses are too few to rule out a split election. |
| The same code: from 0.5.0 by the changelog's steps, and on to three regions at 80 ms | The same starved cores, for the first minutes | **The run failed.** Of 108,052 segments 921 were late, as were 131 confirmations of receipts and five of segments. From the third edge's upgrade on, no viewer waited over 0.5 s during any step. The recorder was changed to ask only current nodes, and the final sum of 99,604 impressions was exact. |
| The same seed | Starved for the first two minutes, by four other clusters on its cores | **The run failed.** Of 108,935 segments 286 were late. Viewers waited up to 10 s while the origins were upgraded in those minutes, and at most 0.2 s during any later step. The final sum of 100,067 impressions was exact. So the origins' own upgrade has not been seen on time on this code. |

## Why a returning machine takes so long

Three origins were 150 ms apart on a busy host, with six matches at two segments a second. A machine was killed and started five times, and was healthy after 10.2, 13.6, 15.9, 18.6 and 15.8 s. This is the slowest, from etcd's own log:

| Step | Seconds | Why |
|---|---|---|
| Finding a member that works, reading the map, and taking a turn | 5.3 | About seven calls in a row, each on a new TLS connection |
| Removing the old member, adding the new one, and checking that all know | 3.1 | Five more |
| etcd asks the others for their members and versions | 1.1 | |
| It replays the log from its first entry | 4.6 | From its start to its first answer took 2.7 s at the first return, and over 5 s at the last three |
| The origin's read at that member is answered | 4.5 | It was 1 to 4.5 s, and was not traced further |

So no one step is stuck. Nearly half is round trips that kept connections would shorten, which is left for work on speed. Confirmations were sampled for one of the six matches at a time, and none took over 0.72 s.

## Not measured

- **Cubic.** Every run used BBR, since the test host would not give a network namespace another algorithm. By arithmetic, Cubic's slow start after each idle 2 s would cost a segment of
  1.5 MB seven round trips. The manual therefore asks for BBR or for that restart to be off.
- **Packet loss between regions,** and real hosts. The distance was made by holding packets in a TUN device.
