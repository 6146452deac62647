# A drained edge served every fourth part itself, so a stock player's segments earned no impressions

**Found by** the clients tester, a model.

**How it showed.** hls.js played a `pixels` match in seven parts while its edge was drained. None of the next 29 segments was counted.

**Cause.** To end loops, an edge redirected a session at most three times in 500 ms. A stock player brings each part back to the same edge, and
faster than that. A receipt needs the first part and the last from one machine.

**Fix.** A drained edge counts redirects for each track, segment and part. Only the same request coming back is a loop.

**Options.** Counting only requests marked as redirected would miss loops of requests that have no query to mark.

**Test.** `redirects.from_a_drained_machine_go_on_however_fast_a_player_asks_for_parts`.
