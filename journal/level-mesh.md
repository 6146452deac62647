# A mesh that stays level

## The problem

At cd23e78, `touchline rehearse scenarios/final.toml --density 0.02 --cost 100 --duration 90` (1,000 edges of 24 viewers, on one host) was
reported with 462,756 late segments and 255,000 open sockets. a79dc75 had no violation. On real hosts a write costs 25 to 45 µs, so messages
matter as much as links. And when the network was slow, the session store sent more.

Counts here come from `experiments/mesh_counts/count_traffic.py`. Unless a run says otherwise it was made once, on a 32-vCPU VM that was
busy with other work, so its counts hold and its times do not.

## Where the links came from

16 sites of 10 at cd23e78 had 140 links at the median edge, of 160 machines, before any fault. There were two suspects: members' records, and
moved viewers. Losing a site added only 4 links, so it was the records. They lie on up to 320 machines, and every edge that took a join dialled five.

| Option | Links at 40 sites of 25, by arithmetic | Writes a join | Verdict |
|---|---|---|---|
| As it was | 320, and 1,000 at a replica | 10 | |
| Fewer member shards | Still 1,000 at a replica | 10 | It would move stored records too. Not built. |
| Route each of the five requests over a grid: along the site, then to the same position elsewhere | 39 more at every edge | 20 | Not built. |
| The same, through one pair of machines for each pair of sites | 2 more | 30 | Not built. |
| One machine a site calls all five replicas | 40 more at a replica, for each such shard | 12 to 16 | Over 100 where a machine keeps two. Not built. |
| **Hand the call to one replica, through one machine of the caller's site** | 3 more, and 8 at a replica | 12 | Chosen. |

The replica, or coordinator, already has links to the other four. Sites take turns at which one they ask. The nearest would save about 20 ms, but
a replica that faces the middle of the map would then have most sites. The price is a second round trip, and a wait of about 250 ms when a
coordinator has just gone silent. Nothing stored changes.

The first version hedged after a fixed margin. On a starved host every call passed it, and a surge of joins made 32 to 96 attempts to retry a
second at each edge. The wait is now at least twice what calls have lately taken. That part was not measured by itself.

A site's composites had a second connection to every peer. Up to 96 KiB of bulk now shares the first, which saves up to 24 links.

`Growth` in `tests/sessions` counts, in simulation, 40 sites of 5 with joins, posted receipts and a lost site. Each row undoes one change.

| | Links to other sites, mean | Most | Messages from an edge |
|---|---|---|---|
| As built | 27 | 53 | 552 |
| Members' records are called directly | 126 | 192 | 540 |
| No 10 ms between messages to a peer | 27 | 55 | 562 |
| Posted receipts are written alone | 29 | 56 | 666 |

As built, 5 sites give 4 links and 399 messages, and 20 sites 23 and 535. Five is the special case in which every shard's replicas are the same few machines.

The run of 1,000 edges, on a quiet host of 32 cores, in two pairs. None had a violation, a refusal or a plain segment.

| | Servers' CPU, s | Links at the peak: median, most | Headline, ms | Displaced, ms | First segment, ms |
|---|---|---|---|---|---|
| a79dc75 | 1,422 | 55, 85 | 464 | 576 | 403 |
| Delegated calls, shared connections, posted receipts in rounds | 1,390 | 48, 86 | 304 | 226 | 243 |
| a79dc75 | 1,437 | 55, 82 | 423 | 713 | 406 |
| All of this entry, and the load controller | 1,454 | 49, 90 | 259 | 251 | 271 |

So the CPU is level with a79dc75's, and not below it. An edge sends 27 session store messages a second where that sent 40, but also 40 keepalives, which it did not have.

60,000 joins a second were not played. Each edge's share of that is 60, and 16 edges took 120 each with no refusal. But the coordinators' share, 190 calls a second at each replica of a
member shard, needs the whole network. A first run of the 16 edges, before the hedge's wait was adaptive and on a busier host, refused 211 of 19,200.

## Fewer messages at 1,200 viewers an edge

`steady.toml` with 5% stock players, on 8 sites of 2 at `--cost 1`. Each row adds to the last. Rates are for one edge and second.

| | Session store messages | Flushes |
|---|---|---|
| cd23e78 | 349 | 33 |
| Posted receipts ride in rounds, and an answer waits up to 80 ms for its flush | 129 | 20 |
| No round after a change, and 10 ms between messages to a peer | 108 | 20 |
| At most two flushes in 160 ms, not 40 | 110 | 11 |

A posted receipt cost a read and a write at five replicas. Batching them where they arrive would not help: repeats go to a fallback, which gets one
every few seconds for each shard. So the fallback passes them to the home, whose round is leaving anyway. They wait 1 ms for each viewer there, up to
400, so a quiet edge is as quick as before. The flushes that were left were those of changes, two each at five replicas. A change can now wait up to 160 ms for
each at a busy replica, and shows only in the next segment anyway. Its median rose from 74 ms to 158, and a join's from 33 to about 65, on the busy host.

Left alone: keepalives, 40 messages a second at a full site, and heartbeats, 25. The standby alarm needs a keepalive every 100 ms. Halving them between bursts would save
about a third, by arithmetic, and none in the burst.

## When the network is slow

Three loops repeated on silence: overdue rounds every 400 ms, each request three times, and each lapsed lease every 150 ms. Over TCP a repeat cannot
overtake its first copy. A request is now repeated only when its link has lost something, and a lease is not asked for while a round that would bring it is on its way.

**Late flushes.** A flush counted only within 1 s, so a slow network did all the work and confirmed nothing. The rule guards against a replica that flushes, is wiped, and
recovers from others that the write has yet to reach.

| Option | Verdict |
|---|---|
| A longer window | Every restart waits as long. Not built. |
| Replicas pass on each other's incarnations (crash vectors) | No extra round trip. But the numbers must be ordered, and must themselves survive a wiped disk. Not built. |
| **After a late majority, ask each whether it is still the same incarnation** | Chosen. If so, all held the write at one moment. It costs a round trip, and only when late. |

With a round trip of 1.2 s in simulation, 39 of 40 receipts are confirmed and totals are 4 s old, for 888 messages against the usual 595. It took three tries:

- 2,704 messages: every replica took a slow reporter for a failed one, and ran repair rounds of its own. A round now fails only at twice the last one's time, and a shard is
  overdue when its rows stop coming, not when they are old.
- 1,818: each further flush began a new roll call. There is now one.
- Slow rounds overlap, so a later one can count less, which the loss detector would have taken for a lost disk. It now waits for a round that began after the larger row arrived.

2,000 seeds pass. They also pass with a planted roll call that ignores restarts, so they do not reach that history. `SlowNetwork` has it written out, and catches the bug.

**Loss.** 6 sites of 1 with 840 viewers each, and nftables dropping packets on the edges' peer ports, both ways, for 30 s.

| | Loss | Plain segments | Totals' greatest age, s |
|---|---|---|---|
| cd23e78 | 10% | 0 | 1.8 |
| | 25% | 24% | 18.7 |
| The retry rule, roll calls and `TCP_THIN_LINEAR_TIMEOUTS` | 10% | 0 | 1.9 |
| | 25% | 0 | 3.1 |
| | 30% | 19% | 16.2 |
| | 36% | 40% | 29.2 |
| The same, giving TCP 4 s and not 1.5 (dropped) | 30% | 24% | 16.3 |
| No asking for a lease that is on its way, with the load controller (two runs) | 30% | 19%, 26% | 23.4, 25.2 |
| And repairs over one packet on their own connection | 25% | 0 | 3.3 |
| | 30% | 2.8% | 8.8 |

I guessed first that broken connections made the cliff at 30%, and then that it was the lapsed leases. Neither did. `ss` showed 150 KB of repairs standing in front of the leases, on
connections whose window was one packet. Beyond 30% TCP carries less than the rounds themselves need.

In `squeeze.toml` with `shared_by_nodes`, no lease lapsed and totals were at most 2.4 s old. That takes the load controller too: before it, 3,113 rounds lapsed and totals were 35 s old.
A harsher squeeze, of 3,000 viewers into 35 Mbit/s, dropped 23% of all packets even with it: 171 rounds lapsed, and totals were 9.7 s old. That was before repairs had their own connection.
