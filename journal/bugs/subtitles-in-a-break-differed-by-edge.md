# Subtitles in a break differed from edge to edge

**Found by** a model that checked recorded histories against the promises.

**How it showed.** A viewer whose video came from the CDN kept the match in a break. It got 90 of 90 cues from its own edge, and none from another.

**Cause.** An edge left cues out where it had sent the viewer an ad. If it had sent no picture, it went by the pod, and by whether it had fetched the creative itself.

**Fix.** Cues go by the seal and the pod, so every edge gives the same. They stop where the pod has an ad. That was at first wrong for a viewer at the CDN, which had no ads. [It now carries them](../cache-by-combination.md), so where the video comes from no longer matters.

**Tests.** `ad_subtitles.none_lies_over_an_ad_whatever_the_edge_has_sent_or_fetched`, and `a_cdns_viewer_gets_its_ad_from_there_and_no_edge_puts_subtitles_over_it`.
