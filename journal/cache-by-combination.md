# Caching by combination

**Problem.** A model that tried the product as a streaming service put 30 stock players on small links. The 21 that overflowed to the CDN had no sponsor, no ad and no count,
since [the CDN held only plain segments](cdn.md). Two thirds of a real audience has such players, and most of a final's bytes go through CDNs.

We had [turned composites at the CDN down](cdn.md#bands-through-the-cdn), because a playlist would have fixed the combination up to 18 s early. But playlists had since stopped naming the CDN.
A stock player asks its edge for every segment and is redirected, so the edge chooses at the last moment, and that objection had gone without our noticing.

**Decision.** Every composite and every stretch of ads has an immutable path on the shared route. The edge works out what is due with one pure function, names that object, and makes it only if a cache misses.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Does the edge make the composite before it redirects? | No. It waits only for the source. | Every edge would make every combination of its own viewers, though a cache needs each from one. |
| Where does a miss go? | To the edge that gave out the URL, which a parameter outside the cache's key names. It was up a moment ago, has the segment and the ads, and misses spread as viewers do. | A hash of the path: nginx allows it no backups, and it goes on choosing a silent edge. One edge of each site, as before: those few would carry every composite. |
| When does a URL expire? | 30 s after it is given out. | 30 segments after the seal, as before, which no old segment's URL can meet. That was needed only while playlists listed them. The table of signed URLs went with it. |
| What if a miss cannot be made in time? | 503. | Plain under the composite's name would be cached for everyone. A redirect to plain would be counted as a sponsor shown. |
| What does a player get that asks again? | The same object, at another CDN, or from the edge. | Plain would be likelier to be cached, but anyone could then ask twice to lose the sponsor. |
| An app that draws its own overlay | Its box from the edge, and the plain segment from the CDN, in an overflow too. | A composite for each combination would make 4,800 objects of one. |
| Rewinding in an overflow | It stays at the edge. | Few share an old segment, so each pointer would come back as a miss. |
| How is a session's CDN chosen? | Weighted rendezvous hashing over those that work. Nothing is stored, and a failure moves only that CDN's sessions. | A choice stored at the join would need a write for each viewer of a failed CDN. |
| CloudFront's key | ECDSA only, with a canned policy for each URL. | RSA, which we took to cost over half a millisecond a signature and did not time. One policy with a wildcard for each segment would let a viewer change the path to the plain segment's. |

## The budget for misses

A miss costs the link what sending the segment would have. So when an edge's link is full and its overflow has rare combinations, pointing to them saves nothing, and video would be late for the sake of overlays.
`cdn_combinations.rare_combinations_…` simulates that: a link for 42 viewers, 20 of the edge's own, and 200 stock players who each have a combination to themselves, for ten segments. Each row takes one thing away.

| Variant | Of the 200, with their own overlay | Misses refused | Longest wait of the edge's own viewers (888 ms alone) | Late |
|---|---|---|---|---|
| **As shipped** | 23 | 0 of 258 | 988 ms | 0 |
| No budget | All are pointed to it | 1,693 of 2,000 | 992 ms | 0 |
| Misses go at once, and not in spare time | 4 | 0 of 115 | 3,420 ms | 11 |
| Misses count among what viewers cost | 13 | 0 of 155 | 972 ms | 0 |

So spare time protects the edge's own viewers, and the budget protects the CDN's. With 400 players who share 20 combinations, on the same link, all keep their overlays.

Two versions of the budget were wrong, and that test refused misses with both:

1. It allowed so many bytes in each period. Objects offered at the end of one and the start of the next came as twice that. It is now a bucket that drains at the link's spare rate. That alone did not mend the test.
2. It measured the miss ratio by the bytes sent. Those lag behind while misses queue, so a backlog looked like hits, and it offered more. It now counts a miss when it comes. We raised a miss's patience from 2 s to 3 s in the same change.

With a loop for each core, a miss comes to whichever loop has the cache's connection. The loops therefore share four counters, and each keeps its own bucket.

## Results

Each ran once, with real nginx, on a host whose load was two to three times its cores. So the counts hold, and the times say little. None had a violation, and each bill of receipts was exact.

| Rehearsal | Answers from a CDN | With their own overlay or ad | Pulls and objects | Failed at a CDN | Late |
|---|---|---|---|---|---|
| `stock-by-cdn` at half its density, before it had a second cache | All 27,832 | All | 16,573 for 16,573 | 0 | 0 |
| The same with two caches, of which one is killed, and then a site | All 27,835 | All | 18,142 for 18,142 | 7 | 0 |
| That again, with two loops an edge and another seed | All 27,809 | All | 18,528 for 18,528 | 6 | 0 |
| 400 stock players, 4,800 combinations and one rendition | All 7,149 | All | 5,153 for 5,153 | 0 | 0 |
| 4,000 of them | All 71,476 | All | 24,559 for 24,559 | 0 | 0 |
| `cdn-fails`, an overflow whose only CDN is killed and later frozen | 982 of 12,651 | All but 11 of the 12,651 | 248 for 208 | 388 | 0, and 151 stranded |

`stock-by-cdn`'s pulls include its sound, and its answers do not. Ten times the audience took 4.8 times the pulls, so the hit rate rose from 28% to 66%. Both are far below the 96% that [arithmetic](cdn.md#bands-through-the-cdn) gives a cache with 300,000 viewers, which we have not played.
The slowest 1% of apps waited about 530 ms, which matches the 500 ms for which nginx sleeps while another request fills its cache.

The independent check's `overflow` lineup, with its CDN frozen and killed, judged 637 encrypted segments from the CDN and found no violation.
hls.js, Shaka, dash.js and ffmpeg each take their own composites from nginx, and then show their ad, in `web/cdn.test.js`.

## What remains

- An app gives a CDN up after 1.2 s, and a miss waits behind the edge's burst. So with overlays in the picture, an app that overflows from a full link still gets plain. A few popular composites could go at once instead.
- The budget goes to whichever combinations are asked for first. That favours popular ones, but a viewer near its limit can have the overlay in one segment and not the next.
- With `carries = "all"`, a combination that only one viewer has still goes through the cache, for no gain. We have not measured where the edge becomes the cheaper.
- Ads' misses go at once, with no budget. Many creatives and pods would make many objects.
- A player that skips a segment which the CDN failed to give is counted for it, unless the probe has noticed.
