# Subtitles were late by the encoder's first timestamp

**Found by** the model that tested features together.

**How it showed.** ffmpeg sent sound in the picture's files, with timestamps from 10 s. Every cue was 10 s late, and from an hour none was shown.

**Cause.** ffmpeg states that start as an empty edit, and counts its segments from 0. The edit was read only from an init with one track.

**Fix.** The start that all of an init's tracks share is taken out of it, and off that encoder's cues. Adding it to the segments, as for one track, would cost a second copy of each, and rule out parts.

**Test.** `test_from_ffmpeg_with_sound_in_its_files_and_timestamps_that_start_late`, in `tests/encoder/test_subtitles.py`.
