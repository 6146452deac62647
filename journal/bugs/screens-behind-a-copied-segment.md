# Screens that played apart, or behind a segment that they had copied, were not held

**Found by** the model that tested screens. Twelve screens that watched live for 4 s and then went back were held after 48 s, where 0.6.0 took 18. If they also took a live segment three times every 6 s, they were never held.
Screens that played over 12 s apart had always escaped. A seeded test then showed the opposite fault: one player that sought at random was held, in five seeds of six.

**Cause.** The replicas counted copies of a segment, and took the newest copied one for the session's position. A session on several screens has several positions.

**Fix.** The replicas match each draw to a cursor, and count the cursors that keep moving as play does. A hold is renewed by second copies, or by requests for three places. Retries of a refused request are no longer copies, so the last player of a crowd is released.

**Wrong guesses.**
- Matching a draw to the cursor that was nearest in time cut three screens, a segment apart, into bursts. It now goes to the cursor for which it is most nearly due.
- One player's refills kept three old cursors alive in turn. A cursor now counts for less if it idles, or runs at over 1.5 times the pace of play.
- Cursors alone passed every simulation, and named a real video.js after eight steps back. Its refills were 27 segments long, so a cursor could take one segment from each. The front of the stretch in which a cursor lies must now move on too.
- The tester of this fix, a model, was held for skipping forward 5 s every 2 s, as in 0.6.0. A front that runs at over twice the pace of play now counts for nothing (`one_may_keep_skipping_forward_with_a_long_buffer`).
- With retries left out, renewing only by third copies let four screens go free for 7 s a minute.

**Cost.** Three to six screens that each fetch only every 10 s now escape. A session that draws 2.5 screens' worth while it catches up is suspected, which costs its edge a system call for each answer.

**Tests.** `screens.screens_that_play_far_apart_are_held`, `screens_that_play_behind_a_segment_that_they_copied_are_held`, `screens_that_ask_again_until_they_are_served_stay_held`, `one_may_seek_anywhere_at_any_time` and `the_last_of_a_crowd_is_released_while_it_retries_to_fill_its_buffer`.
