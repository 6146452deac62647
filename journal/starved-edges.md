# What a starved edge does first

This follows [overload-without-collapse.md](overload-without-collapse.md). A VM here has 8 vCPUs (Zen 5) unless it says otherwise, and
runs the servers and the viewers. "Pinned" is 8 cores of a busy shared host, good for finding mechanisms and not for figures.
[first-slow-burst.md](first-slow-burst.md) goes on from here.

## The problem

`starved.toml` passed only sometimes, and a preference change could take 29 s. Past the point where plain fits, nearly all video was late. A
surge of joins made video late before any was refused. A slow site got no relief. The simulator showed none of this, because in it a
connection, a join and a receipt cost nothing. With costs for those, it collapsed as the real thing did.

## The order of work

The simulator, with 4,000 of the simplest players on each of three edges. A read costs 10 µs, a write 12 and a connection 40, times the slowdown.
The figures are segments on time, for each edge and period. This player leaves 800 ms after its segment is due, which sets the last row.

| Slowdown | 14 | 18 | 22 | 32 | 45 | 80 |
|---|---|---|---|---|---|---|
| New connections in turn with other reads | 4,000 | 694 | 351 | 247 | 167 | 80 |
| New connections last | 4,000 | 3,357 | 2,721 | 1,873 | 1,262 | 602 |
| **And a short accept queue** | 4,000 | 3,680 | 2,995 | 2,047 | 1,395 | 707 |
| Writes that fit in 800 ms | 4,000 | 3,703 | 3,030 | 2,083 | 1,481 | 833 |

Real processes, with `starved.toml --sites 5 --machines 1 --threads 1 --duration 110`, pinned, one run each:

| Step | Late | Slowest preference change | Late with the simplest player |
|---|---|---|---|
| 2431e78 | 650 | 9.8 s | |
| New connections last; only plain when the loop is busy | 32 | 5.2 s | 5,386 |
| Long polls wait out the burst, and the few other requests do not | | | 93,428 |
| A short accept queue | 144 | 1.5 s | 48,334 |
| A saturated loop sends plain and not 204 (200 s long) | 0 | 1.9 s | |

We do not know whether the simplest player's 5,386 was a better design or a quieter moment of the host. We did not run that step again.

- **Stock players were the late ones.** Reading was put off for 350 ms, and their minimum share began 200 ms after that. Once one had timed out, its
  new connection waited behind 4,000 long polls at every edge in turn.
- **A long accept queue serves nobody.** After one bad burst, 2,700 viewers an edge dialled every 0.9 s, and each had gone by the time it was accepted. That lasted until
  relief. With a short `listen` backlog the kernel drops the excess at no cost to us. Accepting all and serving the newest first would cost an accept and a close for each; we did not build it.
- **Viewers who were behind were served in turn, so none caught up.** In the simulator, at three times what fits, that delivered nothing on time. Newest first delivers 78% of what fits.
- **Closing costs more than serving.** With 8,000 of the simplest players at a twentieth of a core, nothing was sent for 10 s while the edge closed their
  sockets. Closing now goes last, and so does writing to a viewer who has gone: 186 on time became 662.
- **Looking for viewers to move took a tenth of the loop,** by `perf`, though none could go anywhere.
- **Viewers who left in silence counted as writes to come,** so an edge with 6,600 watching took itself for one with 13,000.

## Against a bare server

`experiments/offered_load/starve.py` gives one server a twentieth of a core for 30 s, once its viewers are watching. The bare server
writes a ready file and does nothing else. One run each on a VM of 4 vCPUs: on e98d809, or on 728d165 where marked *.

| Viewers | 2,000 | 3,000 | 4,000 | 6,000* | 8,000 | 12,000* | 4,000* simplest | 8,000* simplest |
|---|---|---|---|---|---|---|---|---|
| Edge, on time a period | 2,000 | 2,175 | 2,152 | 715 | 681 | 0 | 1,094 | 758 |
| Bare server | 2,000 | 3,000 | 4,000 | 6,000 | 5,940 | 729 | 3,112 | 354 |
| The edge's last plain, s after relief | 1 | 3 | 3 | 3 | 5 | 9 | 4 | 5 |

**The goal of 90% is missed** wherever plain does not fit, but for the last column. A viewer costs the edge about three times what it costs the bare server, so there is a wide
range in which only the bare server fits. The edge also falls where the simulator levels off. Leases, sweeps and reconnections cost time for every viewer, served or not,
and the simulator charges nothing for the first two. Dropping the leases of viewers who are far behind is the next thing to try.

## Joins

The simulator, with 45,000 joins in 10 s at three edges that are five and eight times too slow for them:

| Joins stop when | Late at five times | At eight |
|---|---|---|
| The machine is overloaded | 508 | 268 |
| Also when the loop was 90% busy for 700 ms | 0 | Most who were admitted got nothing |
| The same, counting reading that is put off as work | 0 | 36 |
| **And joins wait until the loop has nothing else to do** | 0 | 0 |

A threshold alone lets in 700 ms of joins at whatever rate they come, and their viewers' connections then queue behind them. The last row
needs no rate: what a join brings outranks the next join.

On a VM, on e98d809, 40,000 viewers came to six edges in 10 s and were replaced at 4,700 a second, with `capacity` 40,000. None was late, 10% were plain and
14,268 joins were refused. But 2431e78 had none late either when we ran that (pinned), so only the simulator shows the mend. Four edges admitted 60,000 at 5,000 a second
with no refusal and no plain.

Without the threshold, an edge at a twentieth of a core that was offered 15,000 viewers kept 524 and had 115 late segments. With it, it kept 199 and had none. We kept it, at
[a price](overload-without-collapse.md#on-time-delivery-against-offered-load).

**The threshold also refuses a healthy surge.** With 115,000 viewers joining twelve Zen 5 cores at 29,000 a second, on a shared host, it refused 2,005, 11,297
and 5,389 joins. Switched off it refused none, and sent nothing plain. One burst and the requests that it held up can fill 700 ms. Two longer spans were tried for admission alone:

| Span | Refused, three runs | The simulator's surges |
|---|---|---|
| A whole period | 0, 0, 0; one run sent 1,517 plain | 37 late in one case |
| 1,050 ms | 0, 1,735, 186 | 37 and 119 late in two |

Promise 4 comes first, so it stays at 700 ms. Leaving the burst's own time out of the measure was not tried.

**The accept queue was too short.** The simulated surge at five times had late video in 8 and 12 runs of 300, which differ only in the order of hash tables. The late viewers had
dialled again two to five times, so we suspected dropped SYNs. With the queue at 10 ms of writes, 70 runs of 240 failed. At 100 ms none of 700 did, and that is kept: a connection costs five
writes, so the queue empties in the 500 ms that a player allows. Admitting only under 85% busy also passed 700 runs, but would refuse healthy surges more.

## Late sites

A machine used to take another's viewers only if it was under 150 ms. Now it takes as many as it predicts will leave it under 270 ms, and a late one keeps shedding until
three windows in a row are on time. In the simulator a site at 500 ms, beside five at over 200 ms, gets under 300 ms and nobody moves twice. A test that forbade moves to a site at 240 ms
stated the old rule. It now forbids them at 288 ms, and another bounds them at 240 ms.

At 2 × 3, `starved.toml` had 13,424 late segments. As a site turned late in the surge, the bounds of two machines fell, so the third got every join: 6,500 viewers, beside 2,958 and
3,058. Telling others a lower bound after a single late window did not help (6,006, 3,932 and 2,520). Spreading joins by slots once most of the site is late gave 4,384, 4,360 and 3,692, and no late segment.

## A wrong guess

In `overload.toml` at full density on one VM, the first late segments all followed a 204 just before the render deadline. Sending plain instead (43b3c9b) gave 6,723 late against
3,221, so it was taken out.

## Runs

Each is one run on a VM, on e98d809 unless it says otherwise. Totals were exact in all. In every `starved` run with the project's player and no late segment, overlays were back within 6 s.

| Scenario | Late segments | Notes |
|---|---|---|
| `starved`, 5 × 1, seeds 7301 to 7303 | 0, 0, 0 | Preference changes took at most 2.0 s |
| The same on 728d165 (seed 7104) and fee13fe (7110) | 0, **13,993** | The second needed 14 s to recover from the first burst at a tenth |
| The same on a VM of 4 vCPUs, on 728d165 | **500,888** | The host itself was full. No totals could be read for 32 s. |
| `starved`, 2 × 3, seed 7305; and 7105 on fee13fe | 0, 0 | |
| `starved`, 5 × 1, simplest player | **86,973** | At a tenth, about 3,200 of an edge's 4,160 viewers stay on time |
| `starved`, 5 × 1, HTTPS; and at half the density | **62,946**; 0 | |
| `faults`, 6 × 3, half the density, cost 100 | 0 | |
| `cascade`, 8 × 3, density 0.4, capacity 680, cost 100 | 0 | |
| `cascade`, 8 × 3, capacity 1,700 | **105** | The first were displaced viewers who hedged too late. 2431e78 had 3, and with the players mended (71be38d) there were **5 and 1**. |
| `overload`, 8 × 3, capacity 1,700, density 0.25 | 0 | 53% plain |
| The same at full density | **2,376** | 2431e78 had 40,475. 24 edges and 40,000 viewers share 8 vCPUs. Pinned, with the viewers' loops 3 s behind, 1185da8 had 1.5 million. |

The first bursts of a starvation are the hard ones. Nearly every player hedges at once, and the replicas are still merging the last 10 s of receipts and deliveries,
ahead of any write. Putting that work off on an overloaded machine was not tried.

## On real machines

One run each, with the viewers on other hosts. Totals were exact in all.

| Cluster | Condition | Result |
|---|---|---|
| 6 × 3 VMs of 2 vCPUs, viewers 30 ms away, HTTP, e98d809 | `starved.toml` at full size (74,880 viewers), with site 0 for the busiest | **25,225 late** of 6.8 million. Delivery dipped at the start of the last starvation. Overlays were back in 6 s. |
| | 90% of every edge's processor taken, at 1,200 viewers an edge | None late, 3% plain |
| | 80% taken, at 4,800 | None late, and no plain from 2 s after relief |
| | One site at a quarter of its speed | 1,405 of its 3,600 viewers left, and no other site's. The slowest 1% of all viewers went from 700 ms to 250 to 325 ms in 30 s, about as before the fault. |
| 3 × 1 VMs of 4 vCPUs, HTTPS, 27f7a1d | 90% taken, at 1,200 | None late |
| | 80% taken, at 4,800 | None late; all plain while it lasted |
| | One site at a quarter of its speed | 161 viewers left, and it stayed near 900 ms. The other two were already near 300 ms, so more moves would not have helped. |
