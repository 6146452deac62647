# Looking into one viewer's complaint

## The problem

A model that played a support desk could find nothing about a member: no sessions, no log line, and no figure from the player. No alert named its match.

## Where a viewer's history is kept

| Option | Verdict |
|---|---|
| In the session's replicated record | It would survive a lost edge. But trouble comes in bursts, and five flushed copies of each event would arrive just when edges are short of time. Not built. |
| In full access logs | 600,000 lines a second for the final, and a search system to read them. Only a sample is logged. |
| **In the memory of each edge that served the viewer** | Chosen. It is about 250 bytes a session, and the command asks every edge. |

The price is that a crashed edge takes its part of the story with it. The next edge still says where the viewer came from.

## Metrics by match

A label on edges' metrics would make half a million series of each, for 500 matches on 1,000 edges. So edges put the figures in their status reports, and only origins have the label.
Alerts about a site list its matches with a query in their annotation.

A match's viewers were at first those who had asked for something in the last 3 s, so that one who fails over is not counted twice. That left out a player of 6 s segments for half of the time.
The limit is now a segment and a half. The count still falls short while video is many seconds late, which is how the difference from the sites' count was noticed.

## Credentials in the access log

Removing the part after `/v1/s/` would miss a token in a mistyped path. Every long part is hidden instead, and the query is left out, since it holds receipts.

## CMCD from the player module

On a match day that a model ran by the manual, the dashboard had no start time or bit rate, and `touchline viewer` gave none, because Touchline's own player sent no CMCD. hls.js's `cmcd` setting cannot help.
It adds to the URLs that hls.js loads, and the session has fetched each live segment before hls.js asks for it. So the module writes five keys itself.

A stall is repeated until a request that carried it has been answered. If it were sent once, the stall that a lost edge causes would be reported to that edge.

Reading hls.js's encoder also showed that version 2 puts numbers in lists, as in `br=(3200;v 128;a)`. Edges had passed over those without a word, and now read them.

## What it costs

The goal was 3% of an edge. One edge with one thread served 4 KB segments over plain HTTP to 3,000 viewers, who all sent the module's CMCD. That is the case in which the share is largest.
In 40 s of `perf record`, reading CMCD took 1.2% of the edge's samples, the viewers' histories and the counts by match took 1.4%, and the access log took under 0.01%.
This is one profile on a busy host. It counts each function's own samples, so it leaves out their share of `malloc`, and includes the search for other query parameters.

## Alerts for refusals name their matches

Adding a `match` label to the existing counters of joins and publishing would have changed series that operators already query, and a publisher chooses the name in its path, so their number would have had no bound.
Refusals have counters of their own instead. Each exists only once its match has had a refusal, and a node keeps those of the last 100 matches. The alert's query also takes a counter that is under a minute old, because `increase` misses the first refusal.
