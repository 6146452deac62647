# A pause in a live MPEG-TS source was closed up, not filled

**Found by** the ingest tester, a model.

**How it showed.** A source sent nothing for 6 s, and 32 s of the match became 26 s of video.

**Cause.** A hole may be only as long as the silence before it. The demuxer gives the last two pictures before a pause
only after it, and they ended the silence.

**Fix.** The silence is counted from before the pictures that the demuxer holds back.

**Tests.** `test_a_pause_in_mpeg_ts_is_filled`, in `tests/encoder/test_sources.py`.
