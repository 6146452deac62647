# `touchline ingest` ignored programmes when it chose streams

**Found by** the clients tester, a model.

**How it showed.** A recording whose PIDs changed was published only up to the change, with exit status 0, and its
later sound became a second commentary. Of an HLS master playlist it took the first and lowest variant, and made a
commentary of each variant's sound.

**Cause.** It took the first picture and every sound that probing found. Probing a file finds later streams at once,
and those could never take over a track.

**Fix.** It takes a playlist's largest picture, and no sound that goes only with another picture. A stream takes a
track as soon as the programme map says that it replaces that track's.

**Tests.** `test_a_recording_whose_pids_change` and
`test_a_master_playlist_gives_its_largest_variant_and_that_ones_sound`, in `tests/encoder/test_sources.py`.
