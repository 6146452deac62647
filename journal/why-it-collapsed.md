# Why the whole final collapsed on 0.7.0

A model traced [those runs](full-size-on-0.7.0.md) through the code of 0a10ac17, whose names are used here. A rate is that of the mean edge, a second.
What a loop multiplies was read from the code. Only the column "Seen" was measured.

**Each of our reactions to slowness spent more packets than the work that it saved, and no budget covered them.** One ratchet used up the packets that the hosts could pass, and seven loops kept them used up.
The first things to build are a limit on new connections at both ends, a fixed set of peers, and an end to evictions while everyone is slow.

## How it began

It had no one trigger. Viewers kept leaving starved hosts: 13.5% of the edges lost over 20% of their time, and those sent 49% of the late segments. Each viewer who moved left a cost that stayed.
The audience stopped growing at second 360, and in the next 10 s health messages still went from 687 to 956, and links from 186 to 251.

| Seconds | The full run |
|---|---|
| 360 to 370 | The tunnel uses 0.71 of a core, and 0.82 at the 90th percentile. It later settles at 0.89. The control's used 0.26. |
| 370 to 380 | At first 19 hosts repeat over 1% of their packets, and then all 240. At second 376, 134 edges are without the feed. |
| 374 to 378 | Standby alarms rise from 2 to 34 and hedges from 4 to 45. Segments sent fall from 590 to 112. |
| 376 to 384 | The median edge's limit falls from 1,474 to 171, which leaves 990 edges above theirs. Asks rise to 1,400. |
| 378 to 386 | Failures of mesh links rise from 19 to 116, and **only now do leases lapse.** They are a result and not a cause. |

The half run showed the ratchet too: before its fault, health messages rose from 107 to 180.
Part of the control's saving is on the viewers' side, since it plays no stock players (`virtual_viewer::draw_behaviour`).

## The eight loops

| Loop | Code | What it multiplies | Seen |
|---|---|---|---|
| 0. The ratchet | `delivery_core::choose_keepalive_targets`, `peer_health::tick`, `lease_table::renew_all` | A viewer takes half a segment a second. If its shard is foreign, it also brings up to 5 links, 40 to 50 keepalives a second, and its own round every 2 s. | Health messages were about 128, plus 1.7 for each viewer that had ever been displaced to the edge. On one machine, with unlimited packets, a cut of 4 s raised them from 80 to 190 for good. |
| 1. Players dial again | `viewer::take_failure`, `viewer::retry`, `hedger::suspect` and `hedger::replace` in `tools/player`, and likewise `web/hedging.js` and `backOff` in `web/routes.js` | A slow request brings up to 5 connections and handshakes in a row, and a place at every edge that they reach. Nothing limits late hedges, and one success clears the back-off. | Displaced viewers rose from 7 to 106, and the players' processor from 0.44 to 1.3 cores a host. On one machine, dials rose from 3 to 500. |
| 2. False alarms | `standby_handler::time_to_alarm_ms`, `choose_keepalive_targets` | 170 ms without a keepalive can send all 400 of an edge's module players hedging. After 700 ms without the feed, an edge withholds its keepalives deliberately. | Alarms rose from 2 to 34, and served hedges from 0.8 to 35. |
| 3. Eviction | `link_budget::corrected_limit`, then `rebalancer::relocate_displaced`, then `placement_search::ask` and `on_request` | Up to 750 searches run together. Each repeats its ask every 80 ms, in as many as 16 sites, and each site's gateway searches too. One that fails starts again within 1 s. When broadcasts stop, `load_table::site_may_have_room` answers yes. An arrival sends 4 releases as well. | A displaced viewer cost 16 asks and 33 messages. **A move cost 1,900 asks.** |
| 4. The mesh dials again | `TCP_USER_TIMEOUT` of 1.5 s in `mesh_connection`, `mesh_link::start_handshake` and `fail` | A link that is slow is torn down. The new dial has 700 ms, and the next follows **at once**, for as long as there is anything to send. | 155 failed for 2.5 that opened. At the ends of the logs, 84% of the causes are "connecting timed out". |
| 5. The ledger | `segment_handler::on_lease_timeout`, `lease_table::renew_urgent`, `ask_for_ends`, `posted_receipts::conclude`, `totals_reporter::tick` | A viewer with no lease is redirected up to twice, and each stop runs a round of 10 to 15 messages for it alone. A slow POST has its own round, while its player posts it again elsewhere. Groups that have lapsed ask through the origins as well. An overdue shard is repaired by all 5 replicas. | 38 redirects. An origin's ledger messages rose from 3 to 7,600, and its links from 102 to 1,000. The ledger's bulk traffic rose from 21 to 339 KB. |
| 6. Relays | `relay_selector::next_round`, `probe_further` | After three missed beats another machine becomes a relay, and calls 3 origins and 4 sites five times a second. | Relays rose from 95 to 380, and an origin's feed messages from 480 to 2,200. |
| 7. Composites | `render_cache::renderer_is_down`, `fail_over` | When an owner is silent for 150 to 700 ms, all that it owes is cancelled and ordered from another. | Requests rose from 0.4 to 1.8 for each segment sent. |

## Five things that puzzled us

**The leases.** One lasts 3 s from its sending, and its renewal leaves after 1.5 to 2.2 s, so three replicas have 0.8 to 1.5 s to answer. Loop 4 tore down the links that would have carried the answers.
A channel's rank counts only within one link, so a round had no precedence over searches on other links, or over viewers. It was not the disks, whose flushes went only from 4 to 11 ms.
A minute after the end, dials were still timing out, which is probably why receipts stayed unconfirmed.

**The limit of 199.** That was the link's limit, and by arithmetic the processor's was about 2,400. At second 382, 959 edges said that they were short of network.
The send window had seen a queue and shrunk from 1.2 MB to 87 KB. The edge then mistook the rate that it allowed itself for its link's, which so fell from 67 to 11 Mbit/s.
Nothing paces dials or mesh messages, and they filled the room that segments left. The same limit drives eviction, so loop 3 began at every edge.
The hosts were also busy: from second 380 only 5% of their time was spare, and the median loop was 77 to 90% busy.

**Links and keepalives that never went away.** A keepalive counts as use of its link, so one foreign viewer keeps `retire_if_idle` from closing it. A stock player cannot be sent home at all.
Other players go home only after `load_table::network_calm`, which takes 35 s in which no site loses a machine. That is rare among 1,000 machines.
By second 370 there had been 386,000 displaced arrivals and 1,286 homeward moves, the last of them at second 168.

**Viewers that seemed to count twice.** Few did. The mean edge had 1,254 at second 370, so 4.5% were doubles, and at second 376 it was 14.5%. The median was 1,377 because starved edges had about 860 and the others 1,300.
A double is a place that outlives its viewer by up to 30 s. `release_old_places` waits 2.5 s, tells the replicas only, and never repeats a message.
Unevenness and doubles brought 290 edges to their capacity, and at such an edge every arrival starts a search.

**The players' share.** On one machine they offer 80% of the packets, and so do most to keep the collapse going. Our generator is harsher than a browser: its stock player waits 800 ms including the handshake, and both kinds hang up after any failure, even a 503.
But the manual's 2.6 s collapses as well. Module players alone survive the freeze, and yet made an outage of 30 s from a cut of 4 s.
We cannot give their share in the full run, which did not record viewers' dials. Loops 0 and 2 to 7 belong to the servers, whose messages tripled.

## What grows faster than the audience

| One edge sends | 300,000 viewers | 1.2 million | Collapsed | It grows with |
|---|---|---|---|---|
| Segments | 150 | 594 | 141 | |
| Health | 111 | 771 | 874 | Foreign shards, until it reaches every edge |
| Ledger | 87 | 518 | 1,049 | Foreign shards and POSTs |
| Bytes of repair | 9 | 9,981 | 58,410 | Rounds that were missed |
| Placement | 0.4 | 48 | 3,536 | Displaced viewers × sites × machines |
| Composites, which are 86% of the mesh's bytes | 53 | 285 | 158 | Combinations × a site's machines |
| Requests for composites | 96 | 251 | 250 | Pairs of a site's machines |
| Feed | 25 | 27 | 73 | Relays. A beat's bytes grow with the sites, whose loads it carries. |
| Links, at the median edge | 87 | 232 | 398 | Foreign shards and gateways. An origin's grow with the edges. |
| **Messages for each segment** | 2.5 | 3.2 | 42.6 | |

## On one machine

The same collapse can be had in 130 s, with `nft` and `tc` in a network namespace. There are 24 edges in 8 sites, and 6,000 viewers on HTTP, two thirds with stock players.
Each edge's host passes 2,000 packets a second, of which the load needs 62%. Five edges of five sites are then frozen for 4 s.
A run fails if, in its last 20 s, under 95% of the segments have their overlay, over 1% are late, or packets between nodes are over 1.5 times what they were.

| 0a10ac17 | Segments sent | Packets between nodes, a segment | Messages, a segment | Viewers' dials | Limit |
|---|---|---|---|---|---|
| Before the freeze | 100% | 3.4 | 2.2 | 3 | 312 |
| During it | 85% | 4.8 | 4.6 | 40 | 312 |
| 10 to 20 s after | 10% | 34.5 | 61.8 | 675 | 3 |
| 60 to 80 s after | 25% | 14.7 | 29.7 | 509 | 27 |
| The end of a run with no freeze | 100% | 3.6 | 2.4 | 1 | 312 |

All five runs collapsed, and so did one in which packets between nodes were cut for 4 s. It recovers with 3,000 packets a second or no limit, or if the frozen edges share one site.
A packet can hold several messages. So few edges cannot fan out, **so this says little of loops 3 and 4.** Its cores were 70 to 99% busy after the collapse, and could not carry 60 edges even in calm.

## Quick changes that were tried there

These were switches in a patch that never met the tests. Each had one run with the freeze, unless its row says more. A or B brings service back but leaves the ratchet, so a run passes only with C as well.

| Change | Where | Segments sent at the end | On time again after | Packets between nodes, a segment |
|---|---|---|---|---|
| None, five runs | | 25 to 29% | Never | 12.1 to 14.7 |
| **A: two dials at once and then one each 8 s, and POSTs back off** | Players | 100% | 40 s | 6.6 |
| **B: an edge ignores SYNs above 60 a second,** two runs | Edge | 99%, 100% | 40 s, 50 s | 6.3, 6.3 |
| C: keepalives for home shards only, no evictions or redirects, and mesh timeouts of 15 s and 3.5 s, two runs | Edge | 32%, 35% | Never | 10.4, 9.8 |
| **B with C,** two runs | Edge | 100%, 100% | 30 s, 30 s | 4.9, 4.8 |
| A with C | Both | 100% | 30 s | 4.9 |
| Stock players wait 2.6 s | Players | 20% | Never | 18.3 |
| POSTs back off, and nothing else | Players | 47% | Never | 7.9 |
| Tunables that make the send window ignore queues and loss | Edge | 41%, with the limit still at 312 | Never | 8.9 |
| Hosts send nodes' packets first, with the cut in place of the freeze. A second run had 0.2% late before its cut. | Network | 35%, but no lease lapsed after the cut | Never | 16.8 |
| C's keepalives alone, with only module players | Edge | 100%, as without them | 10 s in place of 20 | 3.1 in place of 4.3 |

Panic, gateways, bundles, HTTPS and real browsers were not tried.

## What was proposed

1. **A budget for connections at both ends.** Players follow A, keep a connection that answered 503 or 204, and pay for hedges and POSTs from the same budget. Edges need B, for players that are not ours.
   It belongs in `load_controller::limit_backlog`, which only a busy processor set off. It should tighten only while the network is short, because a lost site's viewers come in a burst.
2. **The map fixes an edge's peers:** its own site, its shards' replicas, and a gateway in each nearby site. A viewer adds no link and no keepalive. Foreign shards' rounds are merged by site and pass the gateway.
3. **The ledger's work is constant.** Leases, receipts, POSTs and the keepalive share one envelope for each peer and tick, and no viewer has a round to itself. One replica repairs at a time, and only relays ask the origins.
4. **Panic.** An edge believes none of it when over a third of its peers, in three sites, seem late, or most sites say that they are full. It then starts no search, redirect or alarm, and changes no relay or owner.
   It tells hedges to stay, renders for itself, and sends plain video where it has no lease. Ten calm seconds end this.
5. **An estimated limit stops joins and evicts nobody.** A shard's viewers move in one message, from a budget. After a refusal, or with no hint, a site has no room for 5 s.
6. **Slow links are kept.** They are suspect after 1.5 s and closed after 15 s, and dials back off to 8 s.
7. **Rounds have packets reserved, up to a cap.** Priority by itself just passes the harm to viewers.
8. **Scatter decays.** Calm is judged between two sites, and a place is released within a round.

By arithmetic, the promises need few messages, and none that grow with the audience:

| Promise | The least that one edge must send | A second, with spare for two faults |
|---|---|---|
| 1. Events in order | A seal and a base each 2 s, and a beat | 10 |
| 2. Preferences within 4 s | For each of 2 sets of replicas, 3 requests and 3 answers each 2 s | 10 |
| 3. Impressions once, and totals within 30 s | That round, and a comparison of replicas each 5 s | 4 |
| 4. Never over 2 s late | A keepalive to 8 fallbacks each 250 ms | 32 |
| 5. No number skipped or repeated | Nothing | 0 |
| Sharing composites, which is no promise | A standing order of one bundle to each of the site's machines each 2 s | 12 |
| **In all** | | **68,** where we sent 1,904 |

| With 1,200 viewers an edge | 0.7.0 | Goal |
|---|---|---|
| Messages to other nodes | 1,904 | 150, which is 0.25 a segment |
| Those in a fault | 6,008 | 1.5 times the calm rate, and 1.1 times a minute later |
| Links | 232, and then 398 | 100, whoever watches |
| Placement's asks, and failed mesh dials | 1,691 and 155 | 20 and 10 |
| A viewer's packets for each segment, on one machine | 6.5, and then 62 | 7, and 10 in a fault |
| A viewer's dials a second in a fault, on one machine | 2 | 0.125 |
| After the freeze on one machine | It never recovers | On time within 10 s, even with 1,600 packets a second |
