# Before the first 6 s segment, three times too many were admitted

**Found by** the crowds' tester, a model.

**How it showed.** 87 were admitted where 30 fit, and 40% of the video was late for the whole match.

**Cause.** A viewer who waited for kick-off reserved 2 s of video at 6.2 Mbit/s. But a whole segment must leave within 2 s, however long it plays, and the rate was a guess.

**Fix.** It reserves `max_segment_s` of video, at the catalogue's `max_kbit_s` if that is given. `touchline plan` takes `--segment-s`.

**Test.** `room.those_who_wait_for_kick_off_reserve_what_the_catalogue_states` and `sizing.longer_segments_divide_what_a_link_admits`.
