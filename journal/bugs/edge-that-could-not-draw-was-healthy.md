# An edge that could not draw was healthy, and served no video

**Found by** a design review, by a model. We played it by running an edge from a copy of the program that had no painter module beside it.
Release 0.5.0 logged that it could not draw, and its `/healthz` answered 200.

**Cause.** Even a plain segment needed the painter, for its score. The failure was only logged, and neither the health check nor placement asked.

**Fix.**
- Plain falls back to black bands, which need only the encoder that is linked in. They have no receipt.
- The band that was drawn to warm the painter up is now a check. It also fails if no font has its letters, since Pango then draws boxes, and a sponsor would pay for those.
  It is repeated every 2 s while it fails, and whenever plain bands cannot be drawn.
- While it fails and a match with bands is open, the edge is unhealthy, the status says why, and it has no room for joins. Viewers that can be moved go to any edge that has room.

**Options, by reading.**
- Refusing to start would load a hundred libraries at every edge, even where no match has bands, and would take a replica away.
- Answering 503 makes our module fail over, but stops players that know one URL.
- A drain moves viewers even when nobody has room. If one bad package reached every edge, they would be passed round for ever.
- Refusing only that match's joins would spare other matches. But gossip has one figure of room for each machine, so searches would go on choosing that edge, and being refused.

**What remains.** A stock player stays at that edge with black bands, since it forgets redirects. If no edge can draw, no match takes joins while one with bands is open.
A host that lacks only some fonts passes the check.

**Test.** `pixels.an_edge_that_cannot_draw_says_so_sends_plain_video_and_passes_its_viewers_on`. We tried missing fonts once, with an empty Fontconfig file, and that edge was unhealthy too.
