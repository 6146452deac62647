# A session that replaced another earned nothing by rewinding

**How it showed.** A member with one screen watched segment 35, reloaded the page and started over. Segments 0 to 34 came with no receipt, although nobody had earned them.

**Cause.** A member's record and a session's token each held one number, below which nothing earns.

| Option | Verdict |
|---|---|
| Let each session earn everything | A member could earn one segment without limit, by joining again. Not built. |
| Copy the ended sessions' segments into the new session's record | It is exact, but a join would need another write, and every lease round would carry them. Not built. |
| **Keep ranges in the member's record, and sign up to 16 into the token** | Chosen. It needs no further message. |

The record's ranges are exact, and merge by union. Only the token fills its shortest gaps. Ranges are written only in a match with an archive, which no node of 0.5.0 can be part of. A record or token with none keeps its bytes and its digest.

## With a replica silent

**Found by** the model that wrote the first fix, by reading.

**How it showed.** A member acknowledged segments 10 and 60, a replica froze, and the member joined again. Segment 40 had no receipt.

**Cause.** The silent replica could hold any receipt between the session's [floor](unused-session-cost-its-successor-receipts.md) and its shard's horizon, which other viewers keep at the live edge. So a member who had started from kickoff gave up the whole match.

**Fix.** A session *announces* ranges to a read quorum, in place of a floor, and a receipt is sent only inside them. A range reaches from 5 segments before a receipt to 16 after it. The next rides in an ordinary round while four are left, so steady play never waits. An end gives up only what is both announced and below the horizon.
If it sees a receipt that was never announced, the session is from before an upgrade, and it gives up everything below the horizon, as 0.6.0 did. The tester of this fix, a model, got receipts for none of 100 old segments in that way, against 72.

| Option | Verdict |
|---|---|
| Announce each receipt by itself | Only receipts that were on their way would be given up, but every session would be in two rounds a segment. Not built. |
| Drop an ended session's receipts in repair | Receipts would no longer only grow, and totals could fall. Not built. |
| Have the new session ask again once the replica answers | Its token is signed at the join, and the viewer has had those segments by then. Not built. |
| **Announce 16 segments ahead** | Chosen. Other lengths were not measured. |

**Cost.** A session's record changes once in 13 segments, where it changed once. A receipt after a seek forward waits for one more round trip.
In a simulation of 4,000 steady sessions and five replicas, a receipt took 3.05, 3.33 and 3.35 µs of processor in all, and 2.40, 2.77 and 2.95 with announcements off. Those cores were shared, and it has not been timed against 0.6.0 on idle ones.

**Wrong at first.** This page said that the case could not be mended, since those who answer hold the same whether or not the silent replica took a segment. That is true only of segments that could be sent with no read.

## After a restore

**How it showed.** A member had acknowledged segments 10 and 60 before a backup. After the restore, none of the 120 segments had a receipt, however many screens the member had.

**Cause.** The restore took each ledger by itself, and a member's sessions lie in other shards. So it gave up all that had been published.

**Fix.** No restored session can earn again, and every host has the whole backup. So the restore reads all the ledgers, and puts what each member's sessions earned into the member's record. It finds them by the record's list and by their profiles, since shards are copied at different moments.
A member who has been erased since gets an empty record. Keeping the lists of sessions instead would have brought back those of erased members.

**Cost.** If a match can be rewound and its totals are not final, each edge's host copies and reads every ledger in the backup, one at a time. That has not been timed on a large cluster.

## What remains

- With a replica silent, the member forgoes up to 16 segments after each stretch that the ended session acknowledged, and 5 before it. Take two runs in which the cut-off edge is given the receipt for such a segment in only one. It sends that receipt with no read, so the others hold the same in both, and
  in one it will count. The expected failure is in `MemberLimitWithRewinding.ASessionEarnsNothingThatASilentReplicaHasTaken`.
- If a host's copy of the backup has a damaged ledger, members forgo all that came before the backup. Another host may restore an intact copy, with receipts that no other ledger has.
- By reading, a member who first joins during a backup can earn those few segments again, if their shard had nothing of that match when it was copied.

**Tests.** `MemberLimitWithRewinding.*`, `RestoredLedger.*`, and `rejoining.*` on real processes. The independent check had four findings before the first change, and none after it.
`Invariant.NoSegmentCountsTwiceForOneScreenThatRewinds` passes 2,000 seeds. It fails 7 of 400 if receipts do not wait for their announcement.
