# Many matches share their writes and reads of etcd

## The problem

Each batch of events was one write to etcd. Four cores carried about 100 matches with tracking, and at 130 an outage of 10 s left the origins falling behind for good.
The goal was 500 matches on those cores, and to catch up within 10 s. **It is not met.**

## What changed

| Change | Why |
|---|---|
| Several matches' writes go as nested transactions in one | etcd's cost is mostly for each request. One list of all their conditions was weighed too, but one loser would fail the rest. |
| Few groups are open, video goes first, and a write that has waited 2 s fails unsent | Calls were sent just before they expired, so etcd did the work twice. |
| Requests share reads of the heads, and matches share reads of missing batches | See below. |
| A write of events asks for two ranges on a conflict, in place of four | They are in etcd's log whether or not they are read. |
| `touchline feed` copies a batch to another origin no sooner than three times its last answer took | Copies tripled the load just when it was highest. |
| A new match is refused while ten are late at that origin | A fixed number would be wrong on most machines. Matches that are created early and all start at once are not covered. |
| A repair round sends one digest for all partitions that have been quiet for 10 s | Each recently watched match cost 64 digests a shard a second. An older replica answers the brief form with an empty page, which asks for the whole list. |

**The wrong guess** was that writes were all of it. With only those grouped, 300 matches published at 0.35 of real time, and 1,800 calls to etcd timed out. Once an origin was not current,
every waiting request scanned every match's heads by itself, which kept it from becoming current.

## Results

These are single runs, with three origins, three members of etcd, three edges and a `touchline feed` for each match, at 10 frames a second.

| Matches | Cores | Result |
|---|---|---|
| 200 | Four, shared with other work | They keep time, and use 2.6 cores: 1.1 for etcd, 1.0 for origins and 0.4 for feeds. After an outage of 10 s they gain on the clock, but are still 4.5 s behind after 25 s. |
| 500 | Four, alone | The cores fill, and not all of the matches are created. |

By the first row, 500 would take about 6 cores. The pace of catching up was not explained. The first suspect is the one thread that flushes each segment as a file of its own. More threads need pruning to be
kept in order with writes of the same file. In the full cores' profile etcd had 26%, feeds 25%, the origins' loops and edges 21%, flushing 10%, and parsing events twice 14%.

In simulation, 100 idle matches add under a tenth to the traffic between replicas beside one that is watched. Each still sends the origins a row every 8 s.

## A ladder's tracks

`ingest` and the rehearsal now send a segment's tracks at once. An origin starts to verify and store each as it comes, both at the same time, and only their writes take turns. In one run of a 1080p ladder with bands
and 150 viewers, on eight cores and a busy disk, whole segments were published in a median of 428 ms, and the slowest 1% reached viewers 617 ms after the upload. In five parts those were 119 ms and 200 ms.
It has not been timed against the last release, nor with a full audience.
