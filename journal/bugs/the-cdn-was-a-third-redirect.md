# The redirect to the CDN was the third, and VLC stopped

**Found by** the fifth tester of clients, a model.

**How it showed.** In a cluster with a CDN and full links, an edge was drained. It sent stock players to a full edge, which sent them to a third, which sent them to the CDN. Four of six VLCs quit, in each of two runs.

**Cause.** [The limit of two redirects](drain-sent-vlc-through-three-redirects.md) counted only those between edges.

**Fix.** A full edge does not pass on a stock player that has been redirected once and can use the CDN. One that has had two redirects all the same, as for want of a lease, gets its video from the edge.

The first version kept that redirect for a CDN that was known to be down. Its tester, a model, then had over 210 segments late at a thin edge, by up to 28 s, while two others had room. It is now kept only while the CDN works.

**Options.** The second rule would do alone, but the third edge would then send video on a full link for every segment of such players. That was not tried. The full edge has to answer each of their requests in any case, and a redirect to the CDN takes none of its link.

**Cost.** With a CDN, a drain can give an edge more stock players than its capacity or processor would otherwise take, although another edge has room. The drained edge does not choose by room.

**Test.** `redirected_request.of_a_stock_player_*`. In the tester's story, no request then had more than two redirects, and all six VLCs played on.
