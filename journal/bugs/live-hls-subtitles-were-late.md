# `ingest` showed a live HLS source's subtitles late

**Found by** the model that tested features together.

**How it showed.** With segments of 6 s, cues that were listed together with their picture came 2.2 s late or more.

**Cause.** The two playlists were polled apart, and a segment's pictures were all read before the poll that brought its cues.

**Fix.** A new segment of pictures has the subtitles polled at once, and waits up to 0.5 s for them. A server that has not answered since the last segment is not waited for again.

**Test.** `test_a_live_source_keeps_its_cues_and_its_pace_beside_frozen_tracks`, in `tests/encoder/test_subtitles.py`.
