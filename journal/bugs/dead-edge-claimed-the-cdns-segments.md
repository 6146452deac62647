# An ad's tail earned after its start had come from the CDN

**Found by** the independent check, which a model wrote, as `ads.tail_earns` in the suite `overflow`.

**How it showed.** A viewer at the CDN got the match in place of an ad's first half. Its edge failed, the next edge had room and sent the second half, and that had a receipt.
The ad was billed as complete, with no start. It takes a failure within about 2 s of that segment, and then strikes many of the edge's viewers at once.

**Cause.** Each round [claims the next eight segments](../which-segments-a-session-has-had.md), which other edges take as sent. An edge claimed them even for a viewer whom it was sending to the CDN, where there are no ads.
It told of the miss only in its usual round, to spare the replicas a burst. Slates were told of at once, but also after they had been claimed.

The first guess was a joiner with no history. That fault was real, but is not this one: a session that joined as its match began was never taken to have just joined, so it earned a tail at any other edge.

**Fix.** An edge claims nothing for a viewer who gets the CDN's video or slates. It tells the replicas at once when an ad is sent without a claim, or is first withheld.
The exception for a match's first segments is gone, and `pictures_sent` alone holds whether a viewer's past is known.

The first version looked only at the edge's own claim. A viewer who lost two edges within eight segments then still earned, under the claim of the first.
The second told of a miss only if some edge had claimed the segment. But the next edge takes one or two segments that it lacks for overtaken, unless it knows that they were missed. The tester of that version, a model,
had 20 of 20 viewers billed for a first quartile after a slate. Our own tests hid that, since their ad had only two segments.

The figures are from `overflow` with seed 10116, a break every 11 s, and two sites killed or frozen just after an ad's first half. That is one run each, on shared cores.

| Build | Faults | `ads.tail_earns` |
|---|---|---|
| Before | 4 | 7 |
| The edge's own claim | 6 | 3 |
| Any edge's claim | 6 | 0 |

**Cost.** It was not timed. A viewer who comes back from the CDN or a blackout takes a round of its own, which only video in a break waits for. One who misses an ad's start takes one too, as each of the CDN's viewers does.

**Not covered.** A miss is told after the answer. If the edge fails in those milliseconds, or is cut off from the replicas, the tail still earns.

**Tests.** In `ad_failover`: `an_ad_whose_start_came_from_the_cdn…`, `nor_does_it_under_the_claim_of_an_edge_that_died_earlier`, `an_ad_that_was_due_in_a_blackout…`, `nor_do_the_quartiles_of_a_longer_ad…` and `one_who_joins_in_mid_ad_as_the_match_begins…`.
`one_that_was_begun_on_the_way_back_from_the_cdn_earns_there` and `a_cdns_viewer_waits_for_no_round_in_a_break` guard the other side.
