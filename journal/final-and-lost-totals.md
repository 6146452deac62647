# Totals that are final, and totals that are lost

## Final

On a79dc75 `final` was a comparison of two times, and the counts went on following the shards. An edge that queued a receipt, froze,
and woke two hours later turned a final 0 into 1. A `POST /acks` waiting in its socket did not do it: that got 410.

| Option | Trouble |
|---|---|
| Only stop late receipts at the edge | One that a frozen replica has already stored still spreads by repair. |
| Freeze each shard's contents | Repair must go on after that, and cannot tell a late receipt from one that a wiped replica lacks. It needs a digest of every shard in etcd. |
| **Store the totals in the match's head, by compare-and-set** | Chosen. A session's runs can exceed the bill by a receipt that was never confirmed. |

Storing alone would let a woken edge *confirm* a receipt that the bill lacks, so replicas also refuse new receipts after the hour, and
an edge drops those that it has queued for over 5 s. The stored totals reach edges in the ordinary broadcast, as a row that nothing
replaces. The feed could have carried them, but it treats an ended match as unchanging.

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
