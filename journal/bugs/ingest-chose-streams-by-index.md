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

## That fix dropped sound that was listed after a second picture

**Found by** the tester of the ingest fixes, a model. Of one programme with a picture, English, a second picture and
Spanish, only English was published.

**Cause.** FFmpeg's probe merges the versions of a programme map, and that order was taken for a sign of a later one.

**Fix.** Opening MPEG-TS reads as far as the first map. Only a picture that the probe adds after that starts a later
version. The map's version number would not do, since recordings that are joined often have the same one.

**Test.** `test_sound_that_is_listed_after_a_second_picture`.

## It also left a variant of sound alone as a second commentary

This was reported with the fault above. Such a variant goes with no picture, so it was not taken for another's sound. It is now
left out if the published variant has sound, unless it names another language.

**Test.** `test_a_variant_of_sound_alone_is_taken_only_if_the_picture_has_none`.
