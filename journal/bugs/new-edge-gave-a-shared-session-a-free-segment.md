# Each edge that came to a shared session gave it a free segment

**Found by** a tester's checker of the record, which a model wrote. While edges restarted again and again, five screens got 37 segments in 40 s, where the ration is 22 and the checker allows 32.

**Cause.** An edge's share of the ration began full. With five edges a segment is nine seconds' worth, so every restart added one. That is by reading and by simulation: the record of that run was not kept.

**Fix.** An edge whose first news of a session is that it is shared waits for the other edges' turns before it sends anything. One that watched the sharing begin starts as before.

**Test.** `screens.an_edge_that_comes_to_a_held_session_gives_no_free_segment`.
