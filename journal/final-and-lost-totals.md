# Totals that are final, and totals that are lost

## Final

On a79dc75 `final` was a comparison of two times, and the counts went on following the shards. An edge that queued a receipt, froze,
and woke two hours later turned a final 0 into 1. A `POST /acks` waiting in its socket did not do it: that got 410.

| Option | Trouble |
|---|---|
| Only stop late receipts at the edge | One that a frozen replica has already stored still spreads by repair. |
| Freeze each shard's contents | Repair must go on after that, and cannot tell a late receipt from one that a wiped replica lacks. It needs a digest of every shard in etcd. |
| **Store the totals in the match's head, by compare-and-set** | Chosen at first. A session's runs could exceed the totals by a receipt that was never confirmed. |

Storing alone would let a woken edge *confirm* a receipt that the bill lacks, so replicas also refuse new receipts after the hour, and
an edge drops those that it has queued for over 5 s. The stored totals reach edges in the ordinary broadcast, as a row that nothing
replaces. The feed could have carried them, but it treats an ended match as unchanging.

### One bill for all three answers

That exception was a wrong answer. A machine stored a receipt unconfirmed, and came back after the totals were final. The
final bills then said 2 in all, 3 by stretch and 3 by session. They also said `final` with no sessions at all, once every edge had lost its disk.

| Option | Trouble |
|---|---|
| Wait for every replica before the totals are final | With three sites nothing replaces a dead one, so there might never be a bill. |
| A replica that missed the close drops its runs | It must learn that they are final before it repairs, which races with the origin. It may also hold a last copy. |
| The replicas agree on a frozen set | That is consensus in each shard, which the store is built to avoid. |
| Keep the export as blobs at the origins | Edges serve exports and single sessions too, and blobs are retired with the video. |
| **Copy the runs once, into the same records, under a number from etcd** | Chosen. Repair, handover, backup and deletion carry the copy with no new code. It doubles an ended match's runs on disk. |

Only the origin that took a number writes under it, and it never reads a page twice, so any merge of copies is a subset of one set.
A total for each shard then tells a replica whether it has all of that set. A later number replaces an earlier, and only the last may be stored.
It reads what the export below reads, and writes it once: [its time at full size](bugs/large-bill-outlasted-its-time.md).

### When a stretch starts

`from_minute` was the segment number times 2 s, so with 6 s segments minute 15 was billed as minute 5. Seals are erased after five minutes, so the
head now adds up their lengths, and notes the sum at every 150th. Own times would have been simpler, but they stand still for video that is sent
faster than it plays. Stretches of five minutes would have changed what `first` and `last` mean, and every replica would need the times.

## Lost

With every disk of a shard emptied, a79dc75 ignored the lower reports, showed the old total for 30 s, then answered 503 with no cause,
and showed a total that was too low once new impressions had overtaken the old count or the origins had restarted.

| Option | Trouble |
|---|---|
| Add the lost count to the new reports | An impression that was counted but not confirmed is repeated by its player, and counts twice. |
| Answer 200 with a warning field | A billing program that does not know the field takes a wrong number. |
| A marker in each shard that shows that it was emptied | It cannot say which matches had impressions there, so it would withdraw them all. |
| **Compare counts, record the loss in the map, and answer 503 unless asked for what is left** | Chosen. |

Reports overtake each other, so one short report proves nothing; two that are 2 s apart, with no full one between, do. The simulation
fails any seed that reports a loss, and none has. Origins also save each open match's total in etcd every 2 s, since otherwise
stopping the cluster, emptying the edges and starting it again showed 0 with no complaint.

## The export

An auditor's export is paged by a cursor and streamed by the command, and is not one long response. No node holds more than a page,
and a failed page is asked for again at another node, where a broken stream would start over.

To try it at size on 73dc723, we ran a rehearsal whose viewers left after a few seconds, against `touchline up --capacity 40000`.
Each row is one run, with six edges, three origins and the load generator on one 8-vCPU Zen 5 VM.

| Joins offered a second | Sessions exported | Time | Impressions: acknowledged, counted, and summed from the export | Memory, all nodes | Late segments |
|---|---|---|---|---|---|
| 3,500, with 25,000 watching | 1,444,211 | 28 s | 6,422,974 | 2.9 GiB | 0 |
| 5,100, with 28,000 | 1,404,931 | 25 s | 5,105,098 | 2.7 GiB | 0 |
| 4,700, with 40,000 | 1,035,922 | 21 s | 5,215,364 | 1.8 GiB | **8,075** |

All three were past what that VM could carry, and refused joins. In the last, 4,000 first joins a second came on top for the first 10 s,
and the edges refused too late: segments were late from second 10 to second 18, and never afterwards. That breaks promise 4, and [starved-edges.md](starved-edges.md#joins) has the mend.
