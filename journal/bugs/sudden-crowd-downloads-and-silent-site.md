# A sudden crowd, others' downloads, or a site that goes silent during slow bursts

Partly open. Earlier rehearsals found all three. Each has a simulation, with three edges behind one queue and the real player.

## Twice what fits comes within 2 s

**Cause.** A link's speed is known only once segments have waited for 300 ms, and until then nothing held joins back. The overflow then cut the windows so far that
an edge [stayed slow beside an idle link](edge-stayed-slow-beside-an-idle-link.md).

**Fix.** For two periods after the window's first cut, and until the speed is known, no more joins may be about to fetch than half of it holds. Played at double speed,
`load/surge.toml` had 561 late without that and the [restart of each burst](sudden-squeeze-and-long-backlog.md), and 38 with a draft of them, in one run each.

| Variant | Runs of 24 with late video | Late in all | |
|---|---|---|---|
| As it was | 24 | 12,812 | |
| No joins while segments wait and the speed is unknown | 9 | 1,113 | Those who were held all come in when the wait ends. |
| The fix. **Kept.** | 11 | 454 | |
| With no spill from an edge that is full in those periods | 11 | 603 | |
| With a queue that is met while idle believed only after 1 or 2 s | 0 or 1 | 0 or 1 | Among others' downloads, under a third of the joins get in, or video is late. |

**What remains.** The last edge to notice takes the others' joins, or takes the crowd's queue for other people's, and so starves them. Over 4 s, 7 runs of 24 have late video,
1,178 segments in all, where 5 had 523. Over 6 s it is 1 with 3, where 5 had 1,922. A crowd that comes in 0.5 s fills the link with its handshakes alone.

## Eight endless downloads share a link with four times the need

About 540 of 900 get in, and none is late. An edge measures its share of the queue, and not what it could win. Growing without caution among others' queues admitted
899 in a variant of the simulation, but gained nothing in `load/downloads.toml`: 1,733 of 2,000, against 1,769. It was left out.

## Bursts take 1.8 s, and a site goes silent 1.6 s into one

Up to about 100 segments are late, by up to 2 s. The link is 87% full, where joins stop at 61%. The last viewers reach a fallback after the next segment has come. No fix was tried.

**Tests.** `shared_queue.a_crowd_twice_too_large_that_comes_in_one_period_makes_nobody_late`. Expected to fail:
`sudden_crowd.known_issue_one_that_is_twice_too_large_still_makes_video_late_at_times`,
`shared_queue.known_issue_others_downloads_keep_joins_out_of_a_link_with_four_times_the_need` and
`slow_bursts.known_issue_a_site_that_goes_silent_during_one_makes_video_late`.
