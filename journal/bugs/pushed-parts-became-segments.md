# Parts that were uploaded as files became segments, and counted five times

**Found by** a model, with GPAC's low-latency HLS, which uploads each part as a file and then the whole segment.

**How it showed.** Six segments earned 30 impressions, and 24 of the 30 began with no key frame. The whole segments were refused as a backup's.

**Cause.** Any fMP4 file that filled a free place on a timeline was a segment.

| Option | Why not, or why |
|---|---|
| Ignore what a playlist lists as parts | The playlist comes after the file, so every segment would wait for one. |
| Refuse a playlist that has parts | The files are taken without it. |
| Refuse files that start with no key frame | That leaves each first part, and all parts of sound. |
| Refuse files of under 1 s | An encoder's last segment is often that short, and parts can be longer. |
| Join the parts, or serve them as parts | Tracks in separate files cannot share a seal's parts, and the whole segment comes anyway. |
| **Learn the parts' length from one that proves to be a part** | Chosen. |

**Fix.** A file proves to be a part if a longer one begins with its very samples, or if it starts with no key frame and lasts under 1 s. Files of that length in its folder are then answered 202, with no write,
unless their name follows a whole segment's. A new run of short files that no playlist lists as segments waits up to 6.5 s for that proof. The status says that parts are left out.

**Cost.** An encoder with segments of under 1.5 s that sends no playlist starts about 5 s later.

**Tests.** `Packager.ThatPushesPartsHasOnlyItsWholeSegmentsPublished` and the three after it (seeded). They replay GPAC's order. GPAC itself has not been run since the fix.
