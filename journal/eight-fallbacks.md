# A lost edge's viewers land on eight edges, and not on four

## The problem

A session's fallbacks are its shard's replicas, and a machine in a site of five or more had four shards. So however large the network, each of four edges got a quarter of a lost edge's viewers at once.
At 12,000 viewers an edge that is 3,000, whose handshakes alone take 1.7 s of a Zen 3 core. Admission keeps room for the stock players among them, so 40 sites of 25 could fill only 57% of their machines with those.

## Options

| Option | Verdict |
|---|---|
| Sessions take turns among their shard's replicas | It gains nothing. A machine's four shards have the same four replicas. |
| Fallbacks that are not replicas, such as each replica's neighbours in its site | Not built. A fallback would no longer hold the session's preferences, and old places are released only at replicas. It needs as many more keepalives as more shards do. |
| **More shards for each machine** | Built. Sites of up to four machines already had eight. |

These are `touchline plan`'s figures for 1080p, with two thirds stock players and with only those. They are the arithmetic by which edges admit.

| Shards a machine | 10 sites of 25: the share that joins may fill | 40 sites of 25 | Viewers that those 40 admit |
|---|---|---|---|
| 4 | 62%; 52% | 66%; 57% | 566,000; 460,000 |
| **8** | 73%; 64% | 78%; 70% | 665,000; 597,000 |
| 12 | 73%; 65% | 83%; 76% | 710,000; 655,000 |

## What it costs

Each four shards bring four more peers, for keepalives and for the ledger's rounds. The map and the origins' table of totals have twice the rows.
This is `bench/scale/thousand_edges.py --sites 10`, once each on a busy Zen 5 host. The counts can be trusted, and the times only roughly. Both runs kept every promise through a killed site.

| | 4 shards | 8 shards |
|---|---|---|
| The median idle edge: messages a second, and % of a core | 40; 0.41 | 56; 0.51 |
| The same with ten viewers | 148; 1.13 | 255; 1.47 |
| Its connections | 40 | 52 |
| An origin's % of a core | 2.8 | 3.2 |
| From the kill until every shard is whole | 23 s | 26 s |

So eight shards admit 17 to 34% more viewers, for a third of a percent of a core. Twelve gain almost nothing at ten sites and would triple the rows, so we stopped at eight.

## What it does not do

- With five sites or fewer, a lost site already fell evenly on all the others. The runs that were late at 12,000 viewers an edge had three and five sites, so this does not mend them.
- A machine keeps the shards that it was given. The stride by which replicas are staggered is the old count, so that an upgrade moves none. With a stride of eight the shares differed by under half a point.

`failover_reserve.large_sites_may_fill_as_much` requires 66%, where four shards give 57%.
