# With two of three sites lost, the last said that it was short of compositing

**Found by** a model that tested the control room, which saw it once.

**How it showed.** Two of three sites were killed under 14 viewers. For 6 to 8 s the third was `slow`, and short of compositing, though it drew nothing.

**Cause.** No shard had a majority, so each segment waited 400 ms for a lease before it went plain. The edge put every wait down to compositing that was not due to its link or its loop.

**Fix.** It names compositing only if that took a good part of the wait.

**Test.** `few_viewers.a_wait_is_put_down_to_compositing_only_if_there_was_some`.
