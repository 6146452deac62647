# A change of codec froze a live source whose programme map spans packets

**Found by** reading, by a model.

**How it showed.** It had not been seen. The test below plays it: a map with 50 language entries, and a picture that
changes from H.264 to MPEG-2 on the same PID.

**Cause.** FFmpeg 5 keeps the first codec that it learns for a PID, so `ingest` watches the maps itself. It read only
those that fit in one packet.

**Fix.** The rest of a map is gathered from the following packets of its PID.

**Tests.** `test_a_programme_map_of_several_packets_may_change_a_codec`, in `tests/encoder/test_sources.py`.
