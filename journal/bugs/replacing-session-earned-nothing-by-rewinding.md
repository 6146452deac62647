# A session that replaced another earned nothing by rewinding

**How it showed.** A member with one screen watched segment 35, reloaded the page and started over. Segments 0 to 34 came with no receipt, although nobody had earned them.

**Cause.** A member's record and a session's token each held one number, below which nothing earns.

| Option | Verdict |
|---|---|
| Let each session earn everything | A member could earn one segment without limit, by joining again. Not built. |
| Copy the ended sessions' segments into the new session's record | It is exact, but a join would need another write, and every lease round would carry them. Not built. |
| **Keep ranges in the member's record, and sign up to 16 into the token** | Chosen. It needs no further message. |

The record's ranges are exact, and merge by union. Only the token fills its shortest gaps. Ranges are written only in a match with an archive, which no node of 0.5.0 can be part of. A record or token with none keeps its bytes and its digest.

**What remains.** A replica of the ended session that does not answer may hold a receipt for any segment above [its floor](unused-session-cost-its-successor-receipts.md), so the member forgoes those. After a session that was open in a restored backup, it forgoes all that came before its join.
The first cannot be mended without letting a segment count once too often, since those who answer hold the same in both cases. The expected failure is in `MemberLimitWithRewinding.ASessionEarnsNothingThatASilentReplicaHasTaken`. For the second, the restore would have to keep members' lists of sessions, which would bring back those of members who have since been erased.

**Tests.** `MemberLimitWithRewinding.*`. The independent check had four findings before the change, and none after it.
