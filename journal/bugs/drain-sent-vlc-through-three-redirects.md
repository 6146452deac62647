# A drain sent VLC through three redirects, and it stopped

**Found by** the tester of recorded runs on full links, a model. 0.6.0 does not have it, since it let the next edge overfill.

**How it showed.** Three sites of four edges were full, and one was drained. Two to five of its 44 VLCs ended, although there was room. Scripted players went through up to eight redirects for one segment.

**Cause.** A drained edge sends a player to its session's next edge, whatever the room there. A full edge sends it on by hints, which are out of date in a burst. Redirects were counted in the query only if a request had one,
and a stock player's has none. So each full edge redirected it again, and VLC gives up at the third.

**Fix.** Every redirect of a stock player is counted in `hops`, and a full edge serves one that has had two. [Remembering where each was sent](stock-players-shunned-their-first-site.md) was not enough: 2 of 44 still stopped.

**Options.** With one redirect, as apps have, the drain's own would use it up, and the next edge would overfill as in 0.6.0.

**Cost.** An edge can get a few stock players too many, if two hints in a row were wrong.

**Test.** `room.a_stock_players_request_is_redirected_twice_at_most`. The tester's story with real VLCs passed both of two runs.
