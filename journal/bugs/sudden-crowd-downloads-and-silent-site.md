# A sudden crowd, others' downloads, or a site that goes silent during slow bursts

Open. Earlier rehearsals found all three. Each now has a simulation, with three edges behind one queue and the real player. No fix has been tried.

| Case | In four runs | Cause |
|---|---|---|
| Twice what fits comes within 2 s | 101 to 589 of about 6,200 segments are late. With 60 s to come, none is. | A limit is known only once a burst has shown it. |
| Eight endless downloads share a link with four times the need | 529 to 708 of 900 get in, and none is late. On a clear link all do. | Probably that an edge measures its share of the queue, and not what it could win. |
| Bursts take 1.8 s, and a site goes silent 1.5 to 1.7 s into one | 0 to 78 segments are late, by up to 2 s. Up to 1.1 s into it, none is. | Probably that its last viewers reach a fallback too late, and wait behind the next burst. |

**Tests.** `shared_queue.known_issue_a_crowd_twice_too_large_that_comes_in_one_period_makes_video_late`,
`shared_queue.known_issue_others_downloads_keep_joins_out_of_a_link_with_four_times_the_need` and
`slow_bursts.known_issue_a_site_that_goes_silent_during_one_makes_video_late`.
