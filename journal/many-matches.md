# Many matches share their writes and reads of etcd

## The problem

Each batch of events was one write to etcd. Four cores carried about 100 matches with tracking, and at 130 an outage of 10 s left the origins falling behind for good.
The goal was 500 matches on those cores, and to catch up within 10 s. **500 keep time if the disk is fast, and [catch up in 8 to 10 s](#a-third-attempt), or in up to 18 s on a busy host.**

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

## First results

These are single runs, with three origins, three members of etcd, three edges and a `touchline feed` for each match, at 10 frames a second.

| Matches | Cores | Result |
|---|---|---|
| 200 | Four, shared with other work | They keep time, and use 2.6 cores: 1.1 for etcd, 1.0 for origins and 0.4 for feeds. After an outage of 10 s they gain on the clock, but are still 4.5 s behind after 25 s. |
| 500 | Four, alone | The cores fill, and not all of the matches are created. |

## Closing the gap

A profile of 300 matches gave etcd 41%, the origins' loops and edges 31%, parsing events 10%, flushing 9% and feeds 9%. The one thread that flushed each segment by itself had been the first suspect.
It was only one cause. Once origins were behind, they parsed each backlog of events three times, which was 22% of a later profile.

| Change | Why |
|---|---|
| Segments that come during one flush share the next | Each took two waits for the disk. More threads were weighed, but pruning would then need ordering against writes of the same file. |
| After a group of several writes, the next gathers for up to 8 ms | A lone match never waits. |
| Extra heartbeats and sweeps of the disk come less often as matches grow | Each is as long as the list of matches, and every seal brought a heartbeat. |
| A restarted origin lists its blobs only once it has every seal | It listed some and gave up, every 10 ms. |
| A backlog's segments are copied to other origins as reluctantly as events are, and retries slow to 600 ms | Copies made answers slow, and slow answers made copies. |
| Events whose request has timed out are not parsed, and parsing allocates less | |

The changes were not timed apart. These are single runs of `bench/many_matches.py`, side by side, each on four cores of its own that also ran the feeds. The host's other cores were busy.

| Matches | Disk | Furthest behind | Cores used | Caught up after the origins' start |
|---|---|---|---|---|
| 200 | Shared and busy | 0.0 s | 2.8 | 8.2 s |
| 300 | In memory | 0.2 s | 2.9 | 14.1 s |
| 500 | In memory | 0.4 s | 3.7 | A fifth had after 25 s |

Before the change to a backlog's segments, three runs in turn with release 0.5.0 fell on a host that withheld much of its processors' time, with three clusters on one disk. Of 500 matches, this release admitted 390, 129 and 134,
and refused the rest. Those fell up to 6.1, 1.7 and 1.5 s behind, so refusals begin too late to keep every match on time. Release 0.5.0 mostly could not list its matches. Neither caught up in any run.

At 500 there is no processor time left to catch up with. etcd takes 1.3 cores for 200 matches and 1.5 for 500, so fewer and larger writes should save most. Each frame is also still parsed twice.

In simulation, 100 idle matches add under a tenth to the traffic between replicas beside one that is watched. Each still sends the origins a row every 8 s.
Three real edges sent 5.7 KB/s for the ledger with one idle match, and 6.0 KB/s with 100. Each match had one impression. The feed that they received grew from 9 to 59 KB/s.

## A second attempt

The goal was still missed. At 500 matches a profile gave etcd 37% of four cores, the loops of origins and edges 25%, the feeds 18%, and parsing each frame twice 17%.

| Change | Why |
|---|---|
| Batches are stored compressed, once every node can read that | etcd's JSON gateway is slow for each byte. A backlog of 100 frames also fits in etcd now, and needs no file. |
| With over 100 busy matches, a batch of tracking waits up to 300 ms | A publisher then sends fewer and larger ones. Holding back by one origin's own queue was tried first, and gained 0.07 cores, as the feeds had spread over all three. |
| A restarted origin keeps four reads open | It sent hundreds at once. They timed out in the gateway's queue, and its polls waited behind them. |
| A publisher that every origin has failed twice checks its progress every 250 ms, and not every 25 | In the outage those wake-ups were much of the feeds' 23%, which became 13%. |
| Lateness is remembered for 5 s, and is passed to the other origins | A refused creation was repeated until it met an origin or a moment that was not late. |

These are single runs, in pairs side by side, each on four cores of its own that also ran the feeds, with the disks in memory. The host's other cores were full, and its speed varied by a third between pairs.

| Matches offered | Before | After |
|---|---|---|
| 200 | 2.9 cores, caught up in 10.3 s | 2.5 cores, 7.7 s |
| 300 | 3.2 cores, 18.1 s | 2.7 cores, 12.9 s |
| 500 | 3.6 cores, and 7 had caught up after 25 s | 3.2 cores, and 232 had |
| 900 | 476 admitted, which fell 11.0 s behind | 393 admitted, 4.8 s behind |

On a slower host, 324 to 374 of 500 were admitted in five runs, and none fell over 0.6 s behind. In one such pair, each had one of the first two changes alone, with about 370 matches. With compression, etcd took 1.5 cores, and 70% had caught up after 25 s.
With holding back, those were 1.6 cores and 35%. The other three changes were not timed apart. Gathering writes for 25 ms instead of 8 saved etcd a tenth, and was not kept, since every seal would wait for it.

At 900, over 500 refused feeds went on trying on the same cores. Their share of the lateness was not measured.

The profile is now flat. Making up 12 s within 8 s needs the steady load near 2 cores, and it is 3.2. Two large steps are left, and both would be needed: etcd's gRPC in place of its gateway, and reading a frame once, with no tree of JSON.
A match in these runs was under a minute old. An older one has ten times the seals for a restarted origin to read, and that was not timed.

## A third attempt

Both of those steps were built. Every run below had four Zen 5 cores of its own, which also ran the edges and the feeds, with the disks in memory. The host's other cores were full.

| Change | Why | Gain |
|---|---|---|
| Transactions go to etcd by gRPC, over nghttp2 | The gateway parses JSON, and then calls etcd's gRPC itself | etcd took 1.33 cores for 376 matches, and then 0.68 for 500 |
| A plain tracking frame is read by simdjson, with no tree of ours | Frames are nearly all of the events | The threads that parse and seal fell from 9.6% of the work to 3.5% |
| Checkpoints are sought only in matches that changed | Every write walked all matches | Under 1%, by the profile |

Each call still has a connection to itself. One shared connection would save handshakes, but after a partition every call would wait for that one's retransmission. gRPC's own library was not used, since it brings threads and a TLS stack of its own.
A frame with any other field or spelling, or with a source and an id, still takes the general reader. `plain_frame_test.cpp` holds the two readers to the same bytes.

| Code | Offered | Admitted | Furthest behind | Cores | Caught up after the origins' start |
|---|---|---|---|---|---|
| Before | 500 | 376 | 0.2 s | 3.3 | Over 25 s |
| Those three changes | 500 | 500 | 0.0 s | 2.4 to 2.8 | 8.7, 9.8, 10.8 and 12.2 s |
| The same | 900 | 865 | 1.1 s | 3.5 | No |
| The same | 1,400 | 765 | 5.2 s | 3.9 | No |
| Late origins hold tracking for up to 0.9 s, and refused feeds wait 5 s | 1,400 | 803 | 13.4 s | 3.7 | Not read |
| **Admission by the cores' use,** and refused feeds wait 5 s | 1,400 | 562 | 0.3 s | 3.4 | 23.4 s |

The last three runs of 500 also had one of the rules for admission, which had no match to keep out. Three more, of c98fb3fe with the rule that was kept, took 10.6, 12.0 and 9.2 s.

Three runs of 59b23d5a went side by side, each on four cores, while the host's load was 40 to 60. All 500 kept time, and caught up in 13.2, 16.9 and 18.0 s. Before the outage, origins took 1.1 cores, etcd 0.9, the feeds 0.55 and edges 0.2.
Why they were slower was not found. The load then rose to over 130. Of 1,400 matches only 181 were admitted, and those kept time. Beside that run, release 0.5.0 fell 2.3 s behind with 130 matches, and did not catch up.

Seven more runs of that code went one after another on the same four cores. The results followed the load on the rest of the host, which had 32 virtual cores. Those may share real ones, and other work was not barred from the four.

| The host's load | Admitted of 500 | Cores used | Caught up after the origins' start |
|---|---|---|---|
| 16 to 20 | 500 in each of three runs | 2.3 to 2.6 | 9.1, 9.7 and 8.0 s |
| Rising from 13 to 54 | 308, 414, 478 and 445 | 3.0 | 6.8, 12.3, 13.8 and 15.7 s |

The run of 15.7 s was profiled for 9 s from the origins' start. etcd took 37%, the loops of origins and edges 34%, the feeds 19%, parsing and sealing 4%, and disks' threads 2%, while 5% was idle. The largest function of ours, `match_metadata::awaited_batch`, had 1.5%.
With the lower load, 682 of 1,400 matches were admitted. They fell at most 0.3 s behind, and caught up in 22 s. The first collapse was also played again, with 130 matches on a real disk and with 500 in memory. Both were back at real time in the second quarter of a minute.

**The wrong guess** was that a reserve could rescue origins that had admitted too many. Ten matches were late only some 6 s after requests had begun to wait, and by then 200 more had come in. Once answers took over 500 ms, publishers sent each segment to a second origin too.
So the longer hold was removed. An origin now reads how busy its cores are, charges each match of the last 3 s what a live one costs, and stops at 85%. A container's quota does not show in that figure, so lateness still refuses too.

**The 10 s are met only in the quicker runs.** The first 1.5 s pass before an origin answers, and the first match has caught up after about 4 s. From then on the cores are full. This is the profile of the quickest run:

| Share of four cores | Steady | The 10 s from the origins' start |
|---|---|---|
| The loops of origins and edges | 28% | 32% |
| etcd | 15% | 23% |
| The 500 feeds | 12% | 15% |
| Parsing and sealing | 2% | 5% |
| Disks' threads | 2% | 3% |
| Idle | 41% | 21% |

No function of ours has over 1%. Edges take a quarter of a core, part of it in walking every match for each packet.
One more change was tried too late to keep: a publisher that every origin has failed waits 3 s before it copies its backlog to a second one (`slow_answer_ms_ = max_patience_ms` in `origin_client::on_response`). In one pair it gave 10.0 s against 12.2.

## A ladder's tracks

`ingest` and the rehearsal now send a segment's tracks at once. An origin starts to verify and store each as it comes, both at the same time, and only their writes take turns. In one run of a 1080p ladder with bands
and 150 viewers, on eight cores and a busy disk, whole segments were published in a median of 428 ms, and the slowest 1% reached viewers 617 ms after the upload. In five parts those were 119 ms and 200 ms.
It has not been timed against the last release, nor with a full audience.
