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

That made a crowd that takes 4 s worse. The edges that had been cut sent their joiners to the last one, which had taken their queue for other people's. It was never cut,
and admitted 600 in two seconds.

**Second fix.** For two periods after a queue that is not its own first shows, an edge's limit is a quarter more than it had then, or 80.

| Variant: runs of 24 with late video, and late in all | Crowd in 2 s | In 4 s | |
|---|---|---|---|
| The first fix alone | 14, and 615 | 7, and 2,043 | |
| The bound on joins that are about to fetch, from any first queue | 13, and 447 | 4, and 145 | |
| That bound as a part of the limit, so that joins are refused and do not wait | 13, and 854 | 7, and 795 | |
| In its place, a limit from the window's pace | 21, and 1,360 | 5, and 114 | |
| In its place, a quarter more after any first queue or cut | 4, and 89 | 0 | A link with four times the need refuses 180 joins. |
| Beside it, a quarter more after others' queue. **Kept.** | 10, and 300 | 0, and 0 of 64 | |

So the bound on joins that are about to fetch stays: nothing that replaced it was better in every case.

**Cost.** Where others' downloads begin, or most viewers' lines hold a queue, a surge can be refused for 4 s. That happens once, until no such queue has shown for 30 s.

**What remains.** A crowd that comes in 3 s has late video in 2 runs of 24, and one that comes in 1.5 s in 22. Its handshakes, refused or not, take much of the link.

**Tried: a pace for handshakes.** The simulated edges answered handshakes at no more than a quarter of their link's rate. The edges with no stated rate were given the true one for this, which a real edge does not know.

| Seeds of six with late video, and late in all | No pace | Paced |
|---|---|---|
| A stated rate, and the crowd comes in 0.5 s | 3, and 137 | 0 |
| No stated rate, and it comes in 1.5 s | 6, and 558 | 5, and 88 |

It was not built into the server. An edge cannot tell a lost site's viewers from the crowd before the handshake, so they would wait for the same pace. With these segments of 13 KB that is 340 handshakes a second, and a refused crowd can take all of them.
The crowd in 0.5 s needs 1,800 handshakes of 1.5 KB, or 2.7 MB, while the link carries 3.1 MB. With segments of 750 KB, a crowd would have to be over a hundred times what fits to do the same.

## Eight endless downloads share a link with four times the need

About 540 of 900 get in, and none is late. An edge measures its share of the queue, and not what it could win. Growing without caution among others' queues admitted
899 in a variant of the simulation, but gained nothing in `load/downloads.toml`: 1,733 of 2,000, against 1,769. It was left out.

## Bursts take 1.8 s, and a site goes silent 1.6 s into one

The link is 87% full, where joins stop at 61%, so it must have shrunk. The late viewers are those whom the site had yet to serve. They have 700 ms left, for the alarm, a hedge, a
lease and the segment, all through the full queue.

**Cause.** A request for a segment that is over 2 s old got only what was spare, though it could still be on time. It then waited behind the whole of the next burst.

**Fix.** A viewer who has just failed over keeps its turn until the promise has really passed.

| Variant | Seeds of 12 with late video | Late in all | |
|---|---|---|---|
| As it was | 11 | 406 | |
| The fix. **Kept.** | 8 | 192 | |
| Such viewers keep their turn for a second more | 8 | 192 | |
| The fix, and the alarm allows for twice the queue, not three times | 5 | 101 | |
| For the queue once | 3 | 33 | The test of a crowd that comes in one period then has 7 late. |
| Not at all | 2 | 17 | |

**What remains.** About 30 segments in most runs. No allowance for the queue mends it, and a smaller one risks false alarms on a link that is already full. A site that stops 0.4 or 1 s into such a burst
makes nobody late in 12 seeds, and nor does one on a link that only joins have filled.

**Tests.** `shared_queue.a_crowd_twice_too_large_that_comes_in_one_period_makes_nobody_late`,
`sudden_crowd.one_that_takes_two_periods_does_not_all_land_on_the_last_edge_to_notice` and `slow_bursts.*`. Expected to fail:
`sudden_crowd.known_issue_one_that_is_twice_too_large_still_makes_video_late_at_times`,
`shared_queue.known_issue_others_downloads_keep_joins_out_of_a_link_with_four_times_the_need` and
`slow_bursts.known_issue_a_site_that_goes_silent_during_one_makes_video_late`.
