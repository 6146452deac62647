# The whole final, with viewers on other hosts

## The problem

On cd23e78, 1.2 million viewers over HTTPS collapsed a virtual network: 105 million segments were late, and totals were 242 s old ([full-size](full-size.md)).
Three things were changed for it: [the send window](send-window.md) and [the load controller](load-controller.md), which pace bursts and end false hedges;
[the mesh](level-mesh.md); and [TLS records](tls-records.md).

Every run here is `bench/many_hosts/final_silent.toml`, with default settings apart from `capacity = 1500`. The VMs have 4 vCPUs. Each serves its edges and plays as many
viewers, who watch on six other VMs, so every segment crosses the tunnel between VMs. The control is [the lean server](../docs/benchmark.md#the-lean-server), paced at 300 Mbit/s an edge.

## A quarter: 250 edges and 300,000 viewers

| VMs for edges | Run | Median at the peak, ms | Slowest 1% at the peak, ms | Headline, ms | Late |
|---|---|---|---|---|---|
| 60 | The control | 260 | 560 to 650 | 622 | 164 |
| 60 | The first window, 150 s | | | 1,763 | 3,459, all after the silence began |
| 60 | A later one | | | 1,459 | 6,641 |
| 60 | With half the CPU taken from a quarter of the VMs for 50 s, and the silent site too | 400 to 570 | Over 1% late | | **1,482,438** |
| 90 | 180 s | 125 to 155 | 380 to 690 | 693 | 2,035. The two edges that the sampled findings name share a VM. None came after the silence began. |

On 60 VMs the CPU was 76% busy from outside, and the control itself took twice the goal. So taking half of it left too little for the viewers and the tunnel, which the hog
starves too. That run is no better than cd23e78's 486,281, which had no silent site. Its totals stayed exact and under 5 s old. The full size went to nine VMs a site for the same reason.

On a steep ramp to the peak, on 60 VMs:

| Tried | Median, ms | Slowest 1%, ms |
|---|---|---|
| The window held open | 155 | 650, and 44,000 late |
| The window | 250 | 780 |
| With 80 ms allowed for delayed acknowledgements, outside the pace (kept) | 212 to 240 | 785 to 970, and 17,000 late |
| With 200 ms | No better | |

## The whole: 1,000 edges on 360 VMs

One run of each, on the same VMs, the control second. The product was that of "Stop two ways in which a full network stayed collapsed", with one more log line a period.
The quarter had not met its goals, so this run could not be expected to.

| | Touchline Edge, 540 s | The control, 100 s | Goal |
|---|---|---|---|
| The opening 300,000 joins in 5 s | All in by 8 s. None refused, none late. | | Met |
| Wrong bytes, events, preferences, impressions or numbers | 0 | | Met |
| Impressions | 230,252,813, exact, at most 4.5 s old | | Met |
| Late, of 216 million | **250,715, or 0.12%.** The first came at 620,000 viewers. | 610,973 of 42 million | None: **missed** |
| Median at 1.2 million, ms | 180 to 230 | 196 to 228 | |
| Slowest 1% at 1.2 million, ms | 640 to 1,140 | 470 to 570 | |
| Headline, ms | **1,853** | None | 300, or within 15% of the control: **missed** |
| Displaced viewers' longest wait | Some were late | | 800 ms: **missed** |
| Joins refused | 4,322 of 1.3 million | | |
| Plain | 0.04% | | |
| CPU from outside, at the peak | Median 72%, at most 87% | | |

The control's late count is not a fair figure. Some of its viewers never got a connection from the first seconds on, and it has no failover. Its waits are of those that did.

## What stops it

- **The network alone.** The control's slowest 1% waits about 500 ms, so 300 ms is out of reach on these VMs. The product's median equals the control's, and its tail is 1.4 to 2 times as long.
- **Hosts that stall, and the window's answer to them.** 133 of the 363 VMs had a period in which an edge's delay reached 2 s. Ten of them had 46% of those periods. Three of the worst six lost 24 to 30% of their CPU
  to their host, against a median of 4%. A stall loses a flight of responses, and the window takes that for a full link. One edge was cut to 23 Mbit/s with 1,302 viewers, which is 3.7 s a burst, and took
  several bursts to grow back. It moved half its viewers away meanwhile. So the product makes a short stall into late video. Telling a stall from a full link is the next thing to try: a full link loses
  responses round after round, and a stall loses one run of them.
- **Packets.** A segment still costs four. A streamed response, which would cost two, was not built.

## Beyond the final

One run of each, on d9d7861, with no control. None had a wrong answer, and all totals were exact and at most 5.3 s old.

| Run | Result | Goal |
|---|---|---|
| A real-time hog takes 90% of an edge's 2 cores for 40 s, from 1,200 viewers on another VM | None late, and 23% plain. cd23e78 had 46% late. | Met |
| A quarter offered 600,000 viewers on 60 VMs, with `capacity = 6000` | **10.0 of 35.1 million late.** 584,277 got in. The opening had 35,000 late, and the rest began at about 440,000 viewers. | None late: **missed** |
| One site of 25 edges on 25 VMs, with 12,000 viewers an edge on 25 others | **120,797 of 14.9 million late,** all before everyone had joined, at about 55 s. 178,675 joins were refused first. Then the median was 240 ms, and the slowest 1% waited 600 to 820. | None late: **missed** |

At 12,000 viewers an edge, joining is what breaks next. When twice too many came, the limit came too late. It goes by what writing and carrying cost, and
nobody is thrown out when that cost then rises, as it does on a VM whose viewers and tunnel fill its cores. The viewers' own loops were up to 318 ms behind, so part of that lateness is theirs.

The whole final was not run on 240 VMs.

## With the pause and the newer window

[Fewer packets](fewer-packets.md) and [stalls-and-thin-links](stalls-and-thin-links.md) took up the last two causes. The whole final was not run again, for want of VM time. These are all the runs, one of each.

On `peak.toml`, with 3 sites on 18 VMs, a working build of the window alone had 174 late and a headline of 1,082 ms. The old window had 4,485 and 3,333 ms in one run, and 0 and 909 ms in another. The lateness came as the joins ended.
With half the CPU taken from a quarter of those VMs it had 5,480 late.

A quarter, on 674f916 and 90 VMs, in this order:

| | The control, 70 s | Touchline Edge, 180 s | Before | Goal |
|---|---|---|---|---|
| Violations | 1,424 late: some of its viewers never got a connection | **None,** in 18 million segments | 2,035 late | Met |
| Impressions | | 19,326,481, exact, at most 3.3 s old | | Met |
| The opening 75,000 joins | All in by 6 s | All in by 6 s. None refused or late. | | Met |
| Median at the peak, ms | 192 to 201 | 100 to 129 | 125 to 155 | |
| Slowest 1% at the peak, ms | 422 to 461 | 267 to 312; 279 to 401 once the site was silent | 380 to 690 | |
| Headline, ms | 461 | 369 | 693 | Within 15% of the control: met |
| Displaced viewers' longest wait, ms | | 829 | | 800: **missed** |
| Joins refused | | 175, all after the silence began | | |
| CPU from outside, at the peak | | Median 59%, at most 73% | | |

The control is paced by hand at 300 Mbit/s an edge, so it is not the least that these VMs allow. The product's own pacing beat it.

| Run | Result | Before | What stops it |
|---|---|---|---|
| That quarter for 120 s, with half the CPU taken from a quarter of the VMs, and the silent site too | **2,963 late** of 12 million, all within 19 s of the hog's start | 1,482,438, on 60 VMs | The hog also starves those VMs' tunnels and viewers, whose loops fell up to 1,061 ms behind. We did not run the control under it. |
| 3 sites on 18 VMs, offered 180,000 viewers with `capacity = 6000`, on 2d6fb3f | **903,108 late** of 9 million. 1,456 came in the opening, and the rest after one of the three sites went silent. | 10.0 of 35.1 million, on ten sites | Nearly everyone got in, and was carried until then. The limit leaves room for a lost site on the link, but not on the processor. It also takes an edge's costs to be fixed, and they rise as a VM's cores fill. |
| One site at 12,000 viewers an edge, on 2d6fb3f | **36,182 late** of 15 million. 25,865 came while joining, which took 60 s and 187,000 refusals. Then the median was 220 ms. | 120,797 | Joining breaks first, and the slowest 1% of first segments took 17 s. The other late ones were counted only as the run ended, and we did not find when they were due. |

None had a wrong answer, and all totals were exact and at most 3.9 s old.
