# A replayed recording showed its goals before their picture

**Found by** a tester, a model.

**How it showed.** With kick-off stamped 6 s into a recording and a goal at 14 s, `touchline feed --video --events` showed 1–0 from 8 s.

**Cause.** The first event was always moved to the start of the video, so every event was early by the whole build-up.

**Fix.** With `--video`, stamps that count from the start of the recording stay where they are. For stamps that are dates, `--video-start` says when the recording began.

**Options.** Without `--video` there is no picture to be early for, and a file that begins an hour in would show nothing for an hour, so it still starts at once.
Dates with no `--video-start` could be refused, but that would break every replay that does begin at its first event. They get a warning that names the flag.

**Tests.** "keep_their_places_in_their_own_recording" and the next, in `tests/publishing/sources_test.cpp`.
