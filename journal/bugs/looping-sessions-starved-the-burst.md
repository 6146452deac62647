# Sessions that fetched old segments in a loop stopped everyone's video

Partly open. It was argued from the code, and a developer, a model, then showed it in simulation. It has not been run on real processes.

**How it showed.** An edge had 1,000 viewers, and 250 of their sessions also fetched old segments as fast as they were answered. The viewers got 2,010 of
their 10,000 segments, and kept giving up.

**Cause.** A client that is behind cannot wait, so its next request is read ahead of the writes, and its answer goes to the front. Nothing bounded how often.

**Fix.** A session has that precedence for two segments a period, and 16 more. Beyond that it is read and answered in turn. All 10,000 are then on time.

**Wrong guess.** That the load itself did it. In a larger run, three times as many such clients made nobody late if they were read in turn.

**What remains.** A request after a playlist is always read first, so clients that fetch playlists in a loop can probably do the same. In the simulation,
clients whose requests are always read first still starve the viewers, though it does not serve real playlists.

**Tests.** `looping_sessions.*`, of which one is an expected failure.
