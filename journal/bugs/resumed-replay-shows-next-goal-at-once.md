# `touchline feed`, run again after Ctrl-C, showed the next goal at once

**Found by** the ingest tester, a model.

**How it showed.** A replay with a goal at 30 s was stopped after 6 s and run again. The goal showed at 6 s. If every
event had been sent, the command refused to send the rest of the video.

**Cause.** The next unsent event was put at the first segment of the new run, wherever the video had got to. Events
that had been stored ahead of the video also showed at once, since the new run's own times are later.

**Fix.** A file's events are placed by how much video has been published, and none is sent before the segment that
precedes it.

**Tests.** `publishing.a_replay_that_is_resumed_keeps_each_event_at_its_place_in_the_video` and
`recorded_events.carry_on_after_what_the_match_holds`.
