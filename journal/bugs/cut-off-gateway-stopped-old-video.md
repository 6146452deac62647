# One edge that reached no origin stopped its site's old video

The model that tested screens cut the last of a site's three edges off from the origins. At another edge, which reached them all, 36 of 36 archived segments got 503. Release 0.6.0 served them all.

The fault came with [the site's one budget](old-video-held-up-live-video.md). The gateway was the last edge that was alive, whether or not it reached an origin, and the others had no second source.

Such a gateway now answers `lacking` at once, and the edge that asked fetches from the origins itself. The gateway asks the other edges for its own viewers. Falling back after any refusal was rejected, because a busy
site would then outrun its budget. Electing another gateway was rejected too: edges that disagreed about it could each wait for the other. The cost is that each edge has a budget of its own while the gateway is cut off.

The tests are `old_video.comes_though_the_gateway_reaches_no_origin` and `old_video.a_gateway_that_reaches_no_origin_says_so_at_once`.
