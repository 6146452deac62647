# A frozen server of subtitles held up the video

**Found by** the model that tested connectors.

**How it showed.** With three tracks of subtitles on a frozen server, `ingest` published nothing for 42 s, and lost 24 s of the match.

**Cause.** Each playlist was first fetched on the thread that reads the pictures.

**Fix.** For a live source, each playlist's own thread makes its first request.

**Test.** `test_a_live_source_keeps_its_cues_and_its_pace_beside_frozen_tracks`, in `tests/encoder/test_subtitles.py`.
