# An edge's own slate outranks an ad's start that was fetched again elsewhere

**Found by** the independent check, which a model wrote, as one `bytes.plain_or_not` in the suite `contract` with seed 10110.

**How it showed.** A viewer got a slate for an ad's first half. The blackout was lifted, and it fetched that segment again at another edge, with the ad. The first edge then sent the second half with no receipt.

**Cause,** by reading. `played_from_start` refuses any ad for which this edge has sent a slate, before it looks at what the other edges have sent.

**Open.** No fix has been tried. That condition also covers a slate in the sound alone, which edges do not tell each other of, so it cannot simply go.

**Test.** `slates.known_issue_an_ad_earns_nothing_at_that_edge_though_its_start_is_fetched_again_at_another` is an expected failure, with or without [the fix to claims](dead-edge-claimed-the-cdns-segments.md).
