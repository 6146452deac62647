# An edge that could not draw was healthy, and served no video

**Found by** a design review, by a model. We played it by running an edge from a copy of the program that had no painter module beside it.
Release 0.5.0 logged that it could not draw, and its `/healthz` answered 200.

**Cause.** Even a plain segment needed the painter, for its score. The failure was only logged, and neither the health check nor placement asked.

**Fix.**
- Plain falls back to black bands, which need only the encoder that is linked in. They have no receipt.
- The band that was drawn to warm the painter up is now a check. It also fails if no font has its letters, since Pango then draws boxes, and a sponsor would pay for those.
  It is repeated every 2 s while it fails, and whenever plain bands cannot be drawn.
- While it fails and a match with bands is open, the edge is *impaired*, and the status says why. Searches for a place in such a match pass it over, and come back to it only if no sound edge has a slot.
  Its viewers of such matches go to any sound edge that has room. For other matches it is an edge like any other.
- Gossip counts the sound and the impaired machines of each site. An impaired edge fails `/healthz` only while at least as many are sound.

**The first fix was worse than the bug.** It gave an impaired edge no room at all, and always failed its health check. We had pictured one bad host, but edges share one image.
An independent checker, a model, ran three edges without fonts under a live match without bands, and created a match with bands for the next day. Within 8 s all three were unhealthy, and
every join got "No site has room". Release 0.5.0 took those joins. They now get 201 again, and all three stay healthy.

**Options, by reading.**
- Refusing to start would load a hundred libraries at every edge, even where no match has bands, and would take a replica away.
- Answering 503 makes our module fail over, but stops players that know one URL.
- A drain moves viewers even when nobody has room. If one bad package reached every edge, they would be passed round for ever.
- Offering only last-resort room, as an edge without the feed does, is one line. But it would take the edge from matches without bands too, and with every edge impaired nothing would be rebalanced.
- Refusing such joins without telling gossip would make each join ask every impaired machine first.
- Counting only the impaired would fail every edge's health check for the second or so before it heard of the others. So a machine counts as sound only once it has passed its trial.

**What remains.** A stock player stays at that edge with black bands, since it forgets redirects.
[A host that lacks only some fonts](edge-without-a-font-drew-other-pixels.md) now fails too.

**Test.** `tests/placement/impaired_test.cpp`, and `pixels.an_edge_that_cannot_draw_says_so_sends_plain_video_and_passes_its_viewers_on`. We tried missing fonts once, with an empty Fontconfig file, and that edge was unhealthy too.
