# A CDN for those who do not fit

**Problem.** When the links were full, paying viewers got 503, and when a link shrank under its audience, video was late. A service with a CDN contract could do nothing with it.

**Decision.** The edge keeps the session, and says for each segment whether its video comes from the edge or from the CDN. The CDN held only plain segments, until [it cached each combination](cache-by-combination.md).

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the module learn where? | The usual held request, answered with the viewer's box and a header. | A redirect means a move to the module, and would lose the box, the confirmed receipts and the failover. |
| How does a stock player? | URLs in its playlist, remembered as a few runs for each slot. Viewers with the same runs share the text. [Redirects later replaced this](bugs/listed-cdn-urls-changed-or-expired.md). | A redirect for every segment costs the edge a request and the viewer a round trip. It is used for segments that were listed before the link shrank, and [under a shared URL](#redirects-under-a-shared-url). |
| Is a URL the viewer's own? | No. One signature serves everyone. | A token for each viewer would make each playlist personal, and a CDN could still not check a session. |
| Which signature? | MD5 by default, since Debian's nginx checks nothing else. HMAC-SHA256 for bunny.net, which has deprecated MD5. | Varnish 7.1 has no digest without a module from elsewhere. |
| How does nginx take two secrets? | A `key` parameter chooses one. | A second `location`, reached by `error_page`, refused every old URL: nginx keeps `$secure_link` for the whole request. |
| Who leaves a shrinking link? | The first in a queue that cannot be sent in time. | The last in it would have no time left to reach the CDN. |
| How is a failed CDN noticed? | The module says so, and each edge asks it for a segment once a second. | Stock players report nothing, and a wrong secret would otherwise show only at the final. |

## Results

Each row is one rehearsal, with one nginx process as the CDN. The last two ran on a busy host. A further run of `squeeze-cdn` shared its cores with compilers, and its load generator fell 1.7 s behind. It had 173,068 late segments, many before any squeeze, and no wrong answer.

| Scenario | Late | Refused | Answers from the CDN | Pulls and objects | Also |
|---|---|---|---|---|---|
| `full-network-cdn`, before returns were paced | 0 of 413,293 | 4 of 9,000 joins took over 1 s, and all got in | 81% | 67 for 61 | The bill was exact through an isolated site. |
| `squeeze-cdn`, with viewers coming back all at once | 3,916 for 6,000 viewers | 2 joins | 159,490 | 76 for 76 | None was late while the link shrank to half. |
| `squeeze-cdn`, as shipped | 0 of 432,959 | 0 | 148,076 | 76 for 76 | The good share was 66%, and the bill was exact. |
| `cdn-fails` | 0, and 266 stranded | 0 | 893 | 177 for 109 | Of about 90 at the CDN, most came back in the lowest rendition. |
| `all-by-cdn` | 0 of 96,693 | 0 | All | 60 for 36 | Every answer had its own overlay, and the bill was exact through a killed site. |

In `full-network-cdn` few viewers kept their overlays. An answer that points to the CDN is about a fifth of a 4 KB stand-in, and we first blamed that alone. With real video it is a thousandth.
But those answers were also counted twice when an edge judged whether its queue would be late: once in the time that had passed, and once in each remaining viewer's bytes. One run of each on idle cores, with seed 9201:

| Pointing answers are counted | Overlays before any overflow | With 9,000 viewers | With a site isolated | Late | Longest wait |
|---|---|---|---|---|---|
| Twice | 2,480 | 1,070 | 470 | 0 | 1,580 ms |
| Once | 2,480 | 1,800 | 1,400 | 0 | 1,947 ms |

The overlays are bought with the margin against lateness. In each run two joins took over 1 s, which the report counts as refusals. Both began while the site was isolated, and in the second run no edge logged a refusal.

In `squeeze-cdn` the late segments came 30 s after the link had recovered. The budget forgot the link by the clock, half of the audience came back in two periods, and the burst overran the queue.
Viewers now come back by a tenth a period.

With room only below the reserve, about 14 of 90 came back from a failed CDN, and 1,099 segments were stranded while half of the link was idle. Lending them half of the reserve left 266.

GStreamer, VLC, mpv and ffplay each played over 35 s from the CDN and came back to the edge, with no frame skipped (`python3 -m one_name --behind cdn`).

## Redirects under a shared URL

Which segments were listed at the CDN was known only to one edge, so the next edge behind a balancer could list other URIs. Under a shared URL no playlist names the CDN now, and each segment gets 307.
The choice is then made when the segment is fetched, and not up to 18 s earlier. A player that asks again for a redirected segment is taken to have been failed by the CDN.

GStreamer with both demuxers, VLC, mpv and ffplay played 45 s that way. None lost a segment, or stood still for over 0.22 s. The host was compiling, and all five dropped runs of up to four frames, so the strict check failed there.

A lower rendition needs its own initialisation segment, so a redirect cannot stand in for that. It is [not listed there at all](one-name.md#no-stand-in-renditions).

## Real players and a killed CDN

An edge now asks the CDN five times a second, and not once, so it stops redirecting within 0.4 s of a kill. `python3 -m one_name --behind cdn --faults cdn_killed` kills nginx three times, for 12 s each.
In each of two runs, four of the five players skipped no frame. In the first, mpv twice skipped 12 s, perhaps for want of room on a link of 18 Mbit/s. In the second, at 27 Mbit/s, GStreamer's `playbin3` gave up at the first kill, after repeated failures to download one segment.

A later run skipped nothing in six kills, but nginx's log showed that no player had ever been at the CDN. The test's crowd filled one edge, and only until its places lapsed, while the balancer spread the players over all three.
The crowd now fills every edge and keeps watching, and nginx's log must show five players' worth of segments before each kill. So the earlier runs on this page may have had fewer players at the CDN than they say.

An edge also asks again as soon as the CDN closes its connection, or fails once. By the timers, that shortens the time in which it redirects to a dead CDN from up to 400 ms to about 20. We did not play the stricter test without that change.

## Segments that come together

With full links and a CDN, a backlog was late. An edge shed only requests that had waited for their segment, and counted one segment for each viewer. It now counts every segment of the backlog, and may shed any request.
The test is arithmetic alone for one who asked late, or a slow line on an idle link would cost its viewer the overlay.

| `backlog-cdn`, once each on a busy host | Late | Longest wait | Answers with an overlay |
|---|---|---|---|
| Before | 988 | 5,648 ms | 9,672 |
| After | 0 | 1,834 ms | 7,554 |

With no CDN the work cannot fit. Joins fill 61% of a link in a cluster of three sites, which is 1.23 s for each segment. Three need 3.7 s, and all are due in 2. Keeping room for that would halve every link's audience.

## How many keep their overlays

Answers that point to the CDN were paced like playlists and 204s, which stop being charged once 350 ms of them have piled up. With 1,200 of them for each edge, the rest left at once and overflowed the shared queue. They now pass the send window as segments do.
These are one run each of `full-network-cdn`, on ten idle cores. Neither had a late segment.

| Pointing answers | Packets dropped | Joins over 1 s, before the fault and during it | Overlays at 6,000 viewers | At 9,000 | After a site's isolation |
|---|---|---|---|---|---|
| Partly paced | 63,018 | 4 and 4 | 2,550 | 1,830 | 1,400 |
| **In the window** | 4,488 | 0 and 4 | 2,570 | 1,710 | 1,030 |

So it costs overlays, and we kept it because refusals come last. The four joins during the fault fall in the same seconds of both runs. A rehearsal's viewer picks any edge to join at, the isolated one too, and waits 1 s for it, so they are probably those.

The audience keeps 2,500 overlays until it passes 6,500. Beyond that the pointing answers take the room. One is about 0.9 KB on the wire, against 5.9 KB for a stand-in. So 2,500 segments and 6,500 pointers are 20.6 MB,
and the playlists of 450 stock players, with 30 signed URLs each, are about 2 MB more. That is all of the 23 MB that a period may carry, with nothing for the handshakes of joins or of a lost site's viewers.

Two runs on busy cores, whose load generators fell 230 ms behind, kept only 1,200 and 1,450 overlays at 9,000 viewers. One had a late segment, and eight slow joins before the fault.
With segments of 45 KB and 1,200 viewers, about 330 kept their overlays however many more came, and none was late. After the isolation 230 did.
With no CDN that link, whose rate was not stated, admitted about 470 and had 486 late segments. Before these changes it had 400. All three ran on busy cores.

## Played again

These are of f767c5f0, once each, on five cores of an EPYC VM whose other cores played other rehearsals. No answer was wrong, and the impressions were right. Lag is the load generator's worst.

| Scenario | Late | Joins over 1 s | Pulls and objects | Lag |
|---|---|---|---|---|
| `full-network-cdn` | **1,334** of 413,357, with 1,894 failed fetches from nginx | 8 of 9,000, and all got in | 69 for 61 | 304 ms |
| `squeeze-cdn` | 0 of 433,019 | 0 | 76 for 76 | 169 ms |
| `cdn-fails` | 0, and 125 stranded | 1 | 179 for 115 | 36 ms |
| `all-by-cdn` | 0 of 96,720 | 0 | 82 for 36 | 51 ms |
| `one-name` | 0 of 188,683 | 5 | | 65 ms |

In that `full-network-cdn`, a third of the 9,000 had their overlays near the end of the ramp, but only 3 to 8% once a site had been isolated.
On 12 cores of its own, 22e062d6 had none late of 413,319, no failed fetch, four joins over 1 s and a lag of 36 ms. About 1,650 of the 9,000 kept their overlays, and 1,400 with the site isolated.

`bench/cdn_cost.py` on 12 of those cores gave 272, 315 and 287 µs for 4 KB from the edge. With 4 KB from the CDN it gave 288, 260 and 242, which is 94 to 121% of the viewers a core.
With 1.5 MB it gave **715, 308 and 723, which is 38%, 102% and 40%.** So two rounds of three missed the goal of 80%.

The cause is the benchmark's one nginx process, which must send 9 Gbit/s. When it falls behind, viewers give it up and the edge sends their video. These are profiles of the edge's core, for 7 s each:

| Video | Cores for nginx, the viewers and the origins | Failed at the CDN | Compositing | Event loop |
|---|---|---|---|---|
| 4 KB from the edge | 9 | | 12.7% | 4.2% |
| 1.5 MB from the CDN | 9 | 0 | 9.9% | 6.6% |
| 1.5 MB from the CDN | 2 | 623 | 31.9% | 19.5% |

The last row is about 700 µs a viewer, as in the rounds that missed, and copies of video lead its profile. The rehearsal's nginx now uses `sendfile`, and the benchmark prints the CDN's failures.
In the second row only about 1,280 of the 1,500 were watching, since the edge refused 306 joins during the ramp of 300 a second. We did not find out why.

On ten idle cores, 78edd2f5 then gave 198, 193 and 232 µs for 4 KB from the edge, and 188, 255 and 250 for 1.5 MB from the CDN, which failed nobody. That is **105%, 76% and 93%** of the viewers a core.
With 4 KB from the CDN it gave 198, 267 and 287, so the video's size no longer matters, and the rounds differ more than the rows do. One of those had 76 refused joins.

## Played on 59b23d5a

Each ran once, while the host's load average was between 5 and 31. Only the first two rehearsals and the benchmark had 12 cores to themselves. No rehearsal had a wrong answer, and each bill was exact.

| Scenario | Late | Joins counted as refused | Pulls and objects | Lag |
|---|---|---|---|---|
| `full-network-cdn` | 0 of 413,325 | **13**, and all 9,000 viewers got in. The slowest join took 2.4 s. | 68 for 61 | 201 ms |
| `squeeze-cdn` | **36** of 432,957, in the first and milder squeeze | 1 | 76 for 76 | 391 ms |
| `cdn-fails` | 0, and 204 stranded | 2 | 180 for 122 | 45 ms |
| `all-by-cdn` | 0 of 96,665 | 0 | 60 for 36 | 527 ms |
| `one-name` | 0 of 188,647 | 2 | | 27 ms |

`bench/cdn_cost.py` gave 260, 273 and 273 µs for 4 KB from the edge, and 247, 263 and 273 for 1.5 MB from the CDN. That is **105%, 104% and 100%** of the viewers a core.
The last had 176 refused joins and 5% fewer answers, which flatters it. A row with 4 KB from the CDN had 554 refused. We did not find out why.

| Real players behind | Fault | Frames skipped |
|---|---|---|
| HAProxy | Killed, and killed in mid-answer | None |
| HAProxy | Silent | ffplay dropped four single frames. |
| HAProxy | Drained, while the host was busiest | Each dropped 1 to 21, in runs of up to six. None stood still for over 0.35 s. |
| Several addresses | Killed, and drained | None |
| `touchline up` | Killed | None |
| nginx, with full links | None | ffplay dropped four single frames. |
| nginx, with full links | nginx killed three times | Each dropped 3 to 13, in runs of up to eight. **VLC lost its sound, and had none for the remaining minute.** |
| nginx | The crowd left | None, and all five came back to the edges. |

No player lost a segment of video or repeated a frame. The short runs look like players that were short of time, but we did not repeat them on idle cores.

## What all video by CDN costs an edge

`bench/cdn_cost.py` reads the busy time of one edge's own core, with 1,500 viewers over HTTP and 4,800 combinations at cost 1,000. The rows took turns, while the host's other cores were compiling.

| Video | µs for a viewer and a segment | Viewers a core, against the first row |
|---|---|---|
| 4 KB from the edge | 303, 270, 330 | |
| 1.5 MB from the CDN, composited whole | 893, 908, 857 | 34%, 30% and 39% |
| 1.5 MB from the CDN, with boxes alone | 278, 265, 285 | 109%, 102% and 116% |

The last column is worked out from each round's costs, and is no search for the largest audience. The goal was 80%.

An edge used to hash and copy the whole segment for each combination, and send only its first box. It now makes an object of that box alone, and hashes the segment once.
The proof is the same, since HMAC uses only the digest of a long key. Each combination still takes all of the match's rounds, and a composite that holds video is made as before.

## Bands through the CDN

`experiments/bands_by_cdn` draws a rehearsal's choices over three renditions of 6, 3 and 0.8 Mbit/s, and counts the objects that one perfect cache would fetch. It is arithmetic, and no cluster was run this way.

| Combinations | Viewers of the cache | Hit rate | From the edges to each cache |
|---|---|---|---|
| 4,800 | 1,000 | 31% | 3.0 Gbit/s |
| 4,800 | 30,000 | 80% | 24 Gbit/s |
| 4,800 | 300,000 | 96% | 42 Gbit/s |
| 60 | 30,000 | 99.4% | 0.6 Gbit/s |

Bands are for stock players, and for them the two promises would not hold:

- **Promise 2.** A listed URI may not change, so it would fix the combination when the segment is first listed. A player fetches it 4 to 18 s later, and would get the old choices after the promised 4 s.
- **Promise 3.** The CDN's bytes have no viewer box, so there is no receipt, and the edge cannot see what was delivered.

So it was not shipped, until [redirects ended the first objection](cache-by-combination.md). It could keep both promises for the module, which asks the edge for each segment. But an app that runs the module can draw its overlay, and then one object serves all its viewers.

## What remains

- The link's budget divides all bytes sent by the viewers whose video is sent, so boxes and the CDN's pulls are charged to those. The sum is right. But with very few of them each looks dear, and the budget then grows only in steps of 10 s.

## Failed fetches in a squeeze

One run of `squeeze-cdn` on four cores had 413 failed fetches from the CDN, where 0.6.0 had none. A second pair, on the same kind of cores, had 585 with seats and 590 with 0.6.0, so seats are not the cause.
In the run with seats, nginx logged no error during the squeezes, and no edge found the CDN failing. A player counts a fetch as failed after 1.2 s of silence, and thousands open a connection to the one nginx process in a second or two.
That process shared two cores with six edges, and the load generator was up to 1 s behind. The same pair had 2,496 late segments against 1,215, and the first had 1,283 against 1,609.
