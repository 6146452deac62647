# Subtitles in a break differed from edge to edge

**Found by** a model that checked recorded histories against the promises.

**How it showed.** A viewer whose video came from the CDN kept the match in a break. It got 90 of 90 cues from its own edge, and none from another.

**Cause.** An edge left cues out where it had sent the viewer an ad. If it had sent no picture, it went by the pod, and by whether it had fetched the creative itself.

**Fix.** Cues go by the seal, the pod and the cluster's settings, so every edge gives the same. They stop where the pod has an ad. If the CDN carries all video, most viewers have no ads, so they never stop.

**Open.** The picture still has one input that other edges cannot know: the CDN has no ads. So the cues are wrong, at every edge, for a viewer whose video comes from the other place than is usual. One that has overflowed to the CDN has none while its ads are due. One that cannot use a CDN which carries all video has the match's cues over its ads.
The cure is to let the CDN carry ads. Sending its viewers their ads from the edge would be simpler, but they are at the CDN because the link has no room for them.

**Tests.** `ad_subtitles.none_lies_over_an_ad_whatever_the_edge_has_sent_or_fetched`, and `they_go_on_at_every_edge_if_the_cdn_carries_all_video…`, which has the expected failure.
