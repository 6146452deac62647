# Requests for a logo could stop all video at an edge

Partly open.

**Found by** the guards tester, a model.

**How it showed.** A client with no token asked for a logo 20 times a second for 10 s, and read nothing. Viewers then got no segment in the next
30 s. In plain use, 100 viewers on slow lines fetched a new logo of 1 MB, and others' video was up to 13 s late.

**Cause.** Any response with a shared body counted as video. So loss on a logo's connection cut the send window, and each logo added up to 2 s to
the time for which segments had to wait, with no bound on the sum. Logos themselves never waited.

**Fix.** The caller says what is a segment, and only segments are probed or count as in flight. Any other answer is charged for its first flight
at most, and all of them together get half of the time. Logos wait in `spare_queue` until no segment is waiting, and get 503 after 10 s.

**Options.** Counting other answers as in flight, with their time bounded, still left the window open for 55 ms of 4,000 under a flood.

**Tests.** `other_answers.take_half_of_the_time_at_most_and_leave_no_debt` and `spare_queue.*`.

**What remains.** Logos leave at the send window's pace, which for large segments is far above a shared link's speed. When 99 simulated viewers ask for
1 MB on a link that video fills to 60%, 11 seeds of 12 have late video, about 290 segments each. The logos fill the queue, and the windows give way to them.
Believing a queue that is met while idle only after 2 s left 9 seeds and 90 segments, but made video late among other people's downloads. A bound on logos
in flight would let unread ones keep out the rest, and was not tried. `large_logo.known_issue_everyones_request_for_it_makes_video_late_on_a_shared_link`.
