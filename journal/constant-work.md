# An edge's keepalives and rounds do not grow with who is watching

## The problem

At 1,200 viewers an edge, in 40 sites of 25, an edge sent 771 keepalives and 518 ledger messages a second before the collapse, and 874 and 1,049 in it. It had 232 links, and then 398.
One viewer of another edge's shard left up to five links, 50 keepalives a second and a round of its own. Every slow round, POST or repair then brought a further one.

## What was built

| Change | Before | Now |
|---|---|---|
| Keepalives | Ten a second to every replica of every viewer's shard | 40 a second in all, to the replicas of the edge's own shards |
| Rounds and repairs of its own shards | Messages of their own | Cargo on those keepalives. A renewal that is 2.2 s old still leaves at once. |
| Other shards' rounds | At each edge's own times, up to three a second | In waves, 750 ms apart by the wall clock |
| Replicas with which it shares no shard | A link to each | Through a gateway in each site |
| First leases, and POSTs that meet no lease | A round within 2 ms | Together, within 20 requests a second, of which 120 can be saved up |
| A slow POST | Written again, alone | Waited for. Only a silent home is gone round. |
| An overdue or failing shard | All five replicas repair | They take turns of half a second. An edge's repair rounds move 1 MB a second, unless a shard has waited 5 s. |
| Asking through an origin | Each edge, and the origin dialled each replica | From gateway to gateway |
| [A panic](panic.md) | | Envelopes are 400 ms apart, all ride keepalives where they can, and a reporter is replaced only after 8 s |

Gateways keep nothing and decide nothing. The edge that holds the lease still counts the quorum, dates the lease and calls the roll, so [the rules](why-the-promises-hold.md) are unchanged, and a gateway is only one more place where a message can be lost or late.

## Counts

These are from the disabled tests in `tests/sessions/constant_work_test.cpp`: the real ledger and keepalives on a simulated network of 20 sites of 10, with 400 leases an edge, and one seed. Messages are a second at the mean edge.
Links are its peers in other sites. The old code ran the same stories in one sequence, with no keepalives, so those are added by arithmetic (†), at ten a second for each replica that it wrote to. The new code ran them in two sequences, and
before POSTs that go alone were spaced, and before replies rode keepalives in a panic.

| | Old: ledger, and keepalives † | New: both | Old links (most) | New links (most) |
|---|---|---|---|---|
| Calm | 59 + 80 | **72** | 17 (30) | 16 (24) |
| The 6 s after two sites are lost | 103 + over 80 | **91** | 19 (37) | 18 (28) |
| Half a minute later | 68 + over 80 | **78** | 17 (30) | 17 (30) |
| Every message takes up to 1.5 s more | 214 + over 80 | **89** | 32 (54) | 19 (34) |
| Each edge has viewers of eight other shards that it keeps | 96 + about 300 | **109** | 31 (50) | 33 (49) |
| And ten more of those come each second | 203 + about 300 | **197** | 32 (53) | 34 (53) |
| Each also has viewers of ten shards from anywhere | 159 + about 600 | **163** | 83 (122) | 35 (57) |
| And every message takes up to 1.5 s more | 367 + about 600 | **165** | 90 (127) | 51 (75) |

The goal was 50 to 90, and 1.5 times that in a fault. **The last four rows miss it.** They are networks in which every edge has strangers. The churn's row lasts 6 s, in which the saved budget is spent.

Two changes were measured apart. With no panic in the ledger, the slow network cost 156 messages and not 89, and 250 and not 165 with strangers. Replicas took over from reporters that were only late, which also opened 13 more links.
With a budget that saved up ten requests, and not 120, a lost site's viewers waited 119 ms for their leases and not 80, for 79 messages and not 91.

## On real processes

24 edges in 8 sites served 6,000 viewers, with 2,000 packets a second for each host, and five edges were frozen for 4 s. On 0.7.0 that never recovered. With these changes, and the budgets for dials, searches and links, 0.3% of segments were late in the
10 s after the freeze, 0.2% in the next, and then none. This is one run, on a busy host.

| A second at the mean edge | Before the freeze | During it | A minute later |
|---|---|---|---|
| Keepalives | 40 | 36 | 40 |
| Ledger, with messages to itself | 57 | 123 | 88 |

The ledger stays at 1.5 times its calm rate, probably because stock players stay where they landed.

## What it costs

| | Old | New |
|---|---|---|
| A displaced viewer's first lease after a site is lost, on average | 34 ms | 80 ms |
| The same for a shard from anywhere | 30 ms | 103 ms |
| The alarm, after the last keepalive, with eight fallbacks † | 170 ms | 270 ms |
| A POST is confirmed, on average | 265 ms | 421 ms |
| The oldest totals: calm, as sites are lost, and in the slow network | 2.0, 2.6, 9.4 s | 2.4, 4.0, 9.8 s |

So a silent site's viewers wait about 100 ms longer on average, and 150 at worst. **A viewer who has left its session's first edge may have no alarm at all,** since its new edge sends no keepalives to that shard's other replicas.
Its player then hedges by its own timer, and the hedge is served without the "stay" that would have kept it at an edge that is only slow.

## Options that were not built

These were rejected by arithmetic, for 40 sites of 25.

| Option | Why not |
|---|---|
| A gateway for each pair of sites, so that every machine is one | It adds only two links an edge, and no gateway matters much. But nothing merges: a round costs 30 messages, and the bound is every site peer at every tick. |
| One gateway a site | It merges best, but has 39 more links, and its loss takes all five replicas from every round. With three, it takes a majority from about a fifth. |
| Machine *n* talks to machine *n* of every other site | Two hops and no hot spot, but 39 more links for everyone, and 63 envelopes for a wave. |
| A replica makes the round for the edge, as for members' records | It costs a fifth of the requests, but grows with the number of shards. The lease would also wait for the flush, or need two replies. |
| Send everything through two pairs of gateways | It needs no timeout, and doubles the work that we set out to cut. |
| Ticks at gateways, with no waves | Six hops then wait for six ticks, which takes a write past the second in which it needs no roll call. |
| Send the rounds of shards that it keeps through gateways too | Fewer links, but that is the path of every failover, and one such shard costs 3 messages a second directly and 12 through gateways. |

Members' records kept their own gateways at first. [Joins and changes](joins-and-changes-share-envelopes.md) came later.

## What went wrong

- **Gateways in small networks.** With three sites of two, a dead machine was both a replica and the gateway to the other two, and a first lease took over 400 ms. Up to 40 nodes, gateways save nothing, so all are peers. The seeded
  simulation forces gateways on two seeds in three all the same.
- **Only posted receipts in the waves between renewals.** A displaced viewer's other receipts then waited 1.5 s, for little gain.
- **Renewing at 2.05 s,** so that even the latest renewal could ride a keepalive. It took 50 ms from the slack that leases had lacked in the collapse, so it was dropped.
- **Keepalives from edges that have no viewers.** It would have been simpler, but three simulations of starved edges failed in 12 of 24 runs, against 3 of 24. We did not find out why.
- **Turns of a whole second at an overdue shard.** In one seed of 1,600, two lost replicas' turns made the totals 5.1 s old, where the simulation allows 5. The counts above were taken with those turns.
- Other timings exposed three faults in other code: [a recovered disk that still said it was emptied](bugs/recovered-disk-still-said-emptied.md), [an unreported rollback](bugs/rolled-back-replicas-vouch-for-each-other.md), and [one screen taken for several](bugs/one-seeking-screen-is-held.md).

## What is left

Replies are 32 of the calm 72, because POSTs make 2.5 rounds a second and a repair often needs a second exchange for the flush.
