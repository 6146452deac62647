# From a live HLS source, `touchline ingest` showed goals up to 4.4 s before their picture

**Found by** the clients tester, a model.

**How it showed.** The source had 6 s segments, and its delay was stated in excess. Own times were 4.2 to 4.5 s ahead
if the command started 5 s after a segment was listed, and 0.5 s behind if it started after 0.1 s.

**Cause.** A frame was dated by when the demuxer gave it. FFmpeg asks for the playlist once a segment, at whatever
phase it started, so `ingest` itself added up to a segment. The operator cannot know that figure.

**Fix.** Frames of an HLS or DASH input are dated earlier by the longest wait that has been seen, up to 10 s, which is
also assumed until one has been. Events are late by up to a segment of the source: in the tester's run, by 2.6 to 3.6
s.

**Tests.** `test_a_live_playlist_is_never_ahead_though_it_is_polled_late`, in `tests/encoder/test_sources.py`.
