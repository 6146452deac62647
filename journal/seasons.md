# A season of matches

## The problem

Four times a second each origin asked etcd for the heads that had changed. etcd filters by revision only after it has read every key
in the range, so each poll read every match ever played. Each seal also copied every head, and a restart made one etcd call a match.

| Option | Outcome |
|---|---|
| Move a retired match's head out of the polled range | Not built. It helps only an hour after the end, and does nothing for a season created in advance. |
| A key that every write touches | Not built. It says that something changed, not what, so a live match would still cause a scan each time. |
| **Count revisions** | Chosen. Origins already tell each other of each write, with its revision. If every revision since the last poll is accounted for, there is nothing to scan. No stored format changes. |

A write to the map, a lost message or another user of a shared etcd costs one scan, as every poll did before.

One frequent write had been missed. While impressions are counted, each origin saves the totals' floor every 2 s, and told nobody. In a simulated match that caused 32 scans in 10 s, of 120 polls.
That write is now announced like a match's, and the same match had 3.

That figure was luck. Ten seeds later gave 22, 40, 5, 37, 44, 0, 19, 69, 0 and 22. By reading, polls and writes both keep fixed periods, so on some days a poll keeps arriving between a write and its notice, and scans.
The test had asserted the one seed's count. It now asserts that some day has no scan at all, which an unannounced write would prevent, and the rest is an expected failure. Waiting a moment for the notice before scanning has not been tried.

## Figures

`experiments/season/measure_season.py`, with 500 ended matches of two segments, on a host loaded by other work. One run each, so only the large
differences mean anything. CPU is summed over the three origins, or the three etcd members.

| | No old matches | a79dc75 | Counting revisions | And sharing reads at a restart |
|---|---|---|---|---|
| Origins' CPU for 100 ms with one seal | 7 ms | 13.5 ms | 10.8 ms | 11.3 ms |
| etcd's, likewise | 19 ms | 23 ms | 22 ms | 26 ms |
| A restarted origin is healthy after | 0.1 s | 1.5 s | 0.6 s | 0.1 s |
| Its CPU until then, and etcd's | 40 and 40 ms | 1,380 and 2,340 ms | 370 and 830 ms | 90 and 130 ms |

The guess was that the scan dominated etcd's cost of a seal. At this size it is lost in the noise: the test that counts the keys read is the
only evidence of that gain. The real cost was the restart, where 500 calls at once each opened a TLS connection and each answer walked every
match. What the origins still pay is periodic work over all matches, such as totals and status, and is not on a seal's path.

## Deleting

A deleted match keeps a tombstone head, because ids must never be used again: sessions on the edges are filed under them. Its name can be used again, which
broke an assumption: an origin confirmed a repeated request from its cache, as what the cache held was true for good. It now reads etcd first if the
match has ended or the cache is out of date.
