# ingest takes some whole files for cut short

Open.

**Found by** a tester of clients and encoders, a model, with 8 of 34 files.

**How it showed.** Every frame was published, and then `ingest --end` exited with 2 and left the match open.

**Cause.** Our check for a file that is shorter than it says takes its duration for its length. In some formats that is the time of its end, and it may count chapters.

**Tried.** Commit adf89d3 accepts either meaning, and the tester's script passed. It was reverted with [the rest of that commit](renumbered-hls-source-hangs-ingest.md).

**Test.** `Playlists.test_known_issue_a_whole_file_whose_timestamps_start_late…`.
