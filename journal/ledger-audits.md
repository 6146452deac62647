# Repair and totals when every session changes every 2 s

## The problem

Replicas must find what each other lack, and a total must say how recently it was known to be complete. The usual tool, a
tree of hashes, assumes that most data is at rest. Here nearly all of it changes in every round.

## Options

Only the last was built; the others were rejected on paper.

| Option | Trouble |
|---|---|
| Exchange whole shards | Several times the cost of the rounds themselves, and growing through the match |
| Changes since a cursor | Wrong once a disk has gone back in time, so it needs a second mechanism to verify it |
| Digests by segment number | Old segments settle, but a difference says nothing of which sessions to send |
| Digests by session, compared *between* rounds | Costs a whole shard if it collides with a round |

Data changes constantly, but in step: all rounds leave about 550 ms after a segment arrives. Audits run at about 300 and
1,300 ms, when replicas agree. Each book keeps 64 running digests, updated by subtracting a run's old hash and adding its new one.

`experiments/stores/ledger_cost` runs six machines in one process, without sockets or a real disk, for 40 segments. Figures are for
one viewer, one replica and one segment, on a loaded host:

| Viewers a machine | Changes an hour | Displaced | Acknowledging at any moment | CPU | Fetched by audits |
|---|---|---|---|---|---|
| 1,200 | 6 | 0 | 0 | 0.94 µs | 0.0 B |
| 12,000 | 6 | 0 | 0 | 0.44 µs | 0.0 B |
| 12,000 | 6 | 20% | 10% | 0.50 µs | 0.0 B |
| 12,000 | 120 | 20% | 10% | 1.17 µs | 0.1 B |

The surprise was preference changes. At the default rate they are one operation in 300, but each takes two round trips to five
replicas and an urgent flush: at 12,000 viewers they are most of a machine's 616 messages and 112 flushes a segment.

On real processes (6 × 1 on an 8-core VM, 9,000 viewers a machine, cost 1), the ledger's, SQLite's and Protocol Buffers' own functions were 10% of the
edges' CPU samples, and the disk thread with its kernel time 7%; the two overlap in SQLite. The largest function was the merge, at 2.3%. Prefetching
records eight ahead gave 0.62 and 0.55 µs against 0.68 and 0.56 without, which is within the noise, so it was dropped. Memory is about 720 bytes a viewer
for all five copies and the lease, early in a match. Each preference change adds a run of 24 bytes to each copy.

## What a row may count

The first idea was to report whatever the replica held after merging from a majority. That includes unconfirmed impressions,
which can then be lost. An origin that keeps the highest row would hold a count that no later row reaches, or one with the right
total and the wrong sponsors. So an audit also pushes, and reports only what a majority has flushed. When the replicas agree
and their disks are idle, that takes no extra message.

Rows are dated by the origins' clock, as the last bulletin gave it plus the monotonic time since. That is never ahead of the origins,
whatever an edge's own clock says.

## Wrong turns

- An audit reported the counts from its start if no replica differed. But a repeated request describes the books afresh, so a replica
  could agree with a *later* state. Found by reading, before the first run.
- Every row of every match was reported each second, which for a season of matches at full size would be about 100 MB/s at each origin
  (arithmetic, not a run). Finished matches are now stood for by one digest, and take turns, eight at a time, for origins that have restarted.
- The first real run of `faults.toml` (6 × 3, seed 101) shared its host with other work, at a load of several hundred. Video collapsed, and
  totals became 58 s old, though no preference was stale and all 1,838,849 impressions were counted once. Reading the code for causes found two ways in which it made
  such a state worse: recovery began again after 900 ms without a reply, so it could never finish, and audits that overlap rounds
  move whole shards just when machines are swamped. Recovery now waits for slow replies, and failing audits back off.
