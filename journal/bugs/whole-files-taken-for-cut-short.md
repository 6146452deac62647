# ingest took some whole files for cut short

**Found by** a tester of clients and encoders, a model, with 8 of 34 files.

**How it showed.** Every frame was published, and then `ingest --end` exited with 2 and left the match open.

**Cause.** Our check for a file that is shorter than it says takes its duration for its length. In some formats that is the time of its end, and it may count chapters.

**Tried.** Commit adf89d3 accepts either meaning, and the tester's script passed. It was reverted with [the rest of that commit](renumbered-hls-source-hangs-ingest.md).

**Fix.** That part of it is back. A file is whole if its packets end at its duration, or last as long as its picture and sound are said to. Decoding times stand in for
the presentation times that AVI lacks. A file that starts late, and is cut within 1 s of the time that equals its length, still passes for whole.

**Tests.** `test_a_whole_file_ends_the_match…` and `test_a_file_that_is_shorter…`, in `tests/encoder/test_playlists.py`.
