# With long segments, any number of screens could share a session

**Found by** the model that tested rights.

**How it showed.** Twelve screens shared a session whose segments lasted 15 s, and none got 429.

**Cause.** A streak was forgotten after 12 s, an edge's share after 6 s, and a hold after 7 s.

**Fix.** Each now lasts a segment and a margin. With segments of 2 s they are as before.

**Test.** `copy_counter.finds_three_screens_and_keeps_their_edges_however_long_the_segments_are`.
