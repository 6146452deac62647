# ffmpeg and mpv lost count in DASH when their edge failed

**Found by** the tester of listings, a model. After their edge had restarted, or had been cut off for 12 s, both played nothing more. In 0.6.0, ffmpeg went on. The bug came with [an earlier fix](edge-guessed-where-ffmpeg-was.md).

**Cause.** We read FFmpeg 5.1's `dashdec.c`. It reloads the manifest, asks for a number, and adds one whether or not the request succeeded. In a fault it did so 6,000 to 12,000 times.
An edge that came back between a reload and the request after it then held a request for a number that was hours away.
If the reload came first, the timeline sent the player to the live edge, past all that had been published meanwhile. Which came first was chance, and so was the test's result.

**Fix.** The count is no longer believed. FFmpeg keeps a response's cookies only if the request succeeds, redirects included, and sends them with every later request.
So the redirect that each segment already had now sets a cookie for the track's next number, and any edge goes by that. Two plays of one session have their own cookies.

An error keeps no cookie, so a segment that will never be served would be asked for without end. A gap, a lost segment or one that is too old is therefore answered with a segment that has no samples. A blackout's 403 is asked again, five times a second.
A track that is turned on in mid-play starts up to eight segments before where the others are being read.

**The first version** had the edge remember a session's last run of refusals. A later tester, a model, broke it three ways. Two plays of one session undid each other's run and spun. Behind a balancer that took edges in turn, the edge that knew was never asked. And a blackout's refusals were skipped after it had been lifted.

| Also considered | Why not |
|---|---|
| A timeline that pulls the count back | It cannot know where to, and does nothing if the reload fails and the request after it succeeds. It was tried, and mpv still hung. It remains for programs that give FFmpeg their own input, and so keep no cookies. |
| The edge remembers the session's place, as in 0.6.0 | That is wrong for a second play, and after a stay at another edge. |

**Cost.** Old segments of a live match now cost a redirect too. No place is kept while a node of 0.6.0 is in the cluster, since it would serve segments without moving the cookie.
An encoder's outage of over two minutes no longer costs these players a segment, by our reading.

**Test.** `test_ffmpeg_misses_nothing_after_its_edge_restarts`, in `listings.Windows`, wants every frame once. Without the fix, ffmpeg got 60 of 240.
