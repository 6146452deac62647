# VLC skipped half a second every 4 s if it was opened in a match's first seconds

**Found by** [the first runs under a shared URL](../one-name.md#a-wrong-guess). With four segments listed, it skipped 115 frames in 43 s.

**Cause,** from VLC's log and source. It usually starts 15 s behind, but passes over a list's first two segments. It reloads at most once a target duration. With so little in hand, it runs dry before each reload, resets its clock, and drops what is late.

**Fix.** VLC's master playlist waits until the match has 15 s and two segments, or for as long as those should take to come. In 43 s it then skipped no frame on idle cores, and one on busy ones.

**A wrong guess.** Waiting for three target durations, which HLS takes to be enough, left it skipping 105 frames.

**Cost.** VLC shows nothing until about 20 s into a match, and then starts 4 s into it.

**Test.** `test_vlc_waits_for_enough_video_to_start_behind`, in `tests/listings`. `python3 -m one_name --listed 2 --faults well` plays it.
