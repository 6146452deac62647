# A stall of 1.7 s lost the rest of a segment in parts

**Found by** a model, while parts were built.

**Cause.** Viewers of whole segments must have a dead encoder's last parts within 2 s, so every origin closed a segment 1.7 s after its newest part. A source that had only paused looked the same,
and what has been served cannot change.

| Option | Why not, or why |
|---|---|
| Put the rest in a segment of its own, or at the start of the next | It begins with no key frame, so a viewer who joins or changes rendition there cannot decode it. The halves would be two impressions, and a numbered publisher has used the next number. |
| Publish the whole segment again | Viewers would see its first parts twice. |
| Wait longer for everyone | A killed encoder or a frozen origin would make video late. |
| Have the encoder send empty boxes while it waits | Only `touchline ingest` would. |
| **Wait while the upload is connected** | Chosen. |

**Fix.** The origin that has the upload renews the segment in etcd, about 0.6 s before the others would close it. So a broken connection, and an origin that is frozen or cut off, still close it within 1.7 s,
and steady video costs no write. A machine that loses power leaves its connection open, so renewals end after the 4.5 s at which any encoder counts as stopped. For one that sends in order they end
after the 30 s that its tracks are waited for. A backup's takeover closes the segment at once.

**Cost.** If an encoder's machine dies silently, viewers of whole segments get its last parts at the takeover, or at that limit.

**The independent check had to change,** since it required that a silent upload be served within 2.3 s, when a stall cannot be told from it. It now allows 2.8 s more only while an upload that has sent no further part is
connected. It also plays stalls of 2 s, and requires that with no fault one of under 4 s loses nothing. The rehearsal's checker had the same rule, which was overlooked
until its stall of 5 s made 40 viewers late. It has the same allowance and the same new demand.

A review of that change, by a model, found that the allowance went on while the upload's origin was frozen. It now ends when that origin is frozen or cut off. The rehearsal needs no such rule, since
its publisher sends each segment to two origins. The review also showed that the 1.7 s run from the last renewal, and not from the newest part as the manual said. With a silent source, and
its origin frozen 1.2 s after the last part, a segment closed at 2.9 s. Any renewal must outlast the fault that ends it, and a shorter one would let a slow write to etcd lose video.

The allowance is the manual's own limit, and no more. A connected upload closes short after 4.5 s of silence, and a broken one after 1.7 s, so the judge adds at most their difference to the same 0.6 s for the way.
Its own tests plant a segment at 5.0 s, which passes, and at 5.2 s, which does not. They also refuse one at 2.4 s whose upload had broken. The old rule cannot come back beside the promise that such a stall loses no video. `delay.video` still runs, with no allowance, from the moment that a segment is confirmed.

**Tests.** `Parts.ASourceThatStallsLosesNoPartWhileItsUploadIsConnected` and the four after it, `Multiplex.AStallInMidSegmentLosesNothing`, and `Stall` in `test_parts.py`. With the default deadlines,
`touchline ingest` lost no frame to stalls of 3 s and 11 s, once each.
