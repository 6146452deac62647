# Requests for a logo could stop all video at an edge

**Found by** the guards tester, a model.

**How it showed.** A client with no token asked for a logo 20 times a second for 10 s, and read nothing. Viewers then got no segment in the next
30 s. In plain use, 100 viewers on slow lines fetched a new logo of 1 MB, and others' video was up to 13 s late.

**Cause.** Any response with a shared body counted as video. So loss on a logo's connection cut the send window, and each logo added up to 2 s to
the time for which segments had to wait, with no bound on the sum. Logos themselves never waited.

**Fix.** The caller says what is a segment, and only segments are probed or count as in flight. Any other answer is charged for its first flight
at most, and all of them together get half of the time. Logos wait in `spare_queue` until no segment is waiting, and get 503 after 10 s.

**Options.** Counting other answers as in flight, with their time bounded, still left the window open for 55 ms of 4,000 under a flood.

**Tests.** `other_answers.take_half_of_the_time_at_most_and_leave_no_debt` and `spare_queue.*`.

[A second fix](logos-filled-a-shared-link.md) covers a shared link with no stated rate.
