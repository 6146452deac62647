# Attempts at the tests of load that stand as expected failures

Each of these tests was once eased, and its first limit now stands as an expected failure. We built a change for each behind a switch, and played it in the simulations. None was kept.

| Expected failure | Change | Result | Why it was not kept |
|---|---|---|---|
| `pairs.known_issue_now_and_then_they_show_no_rate_or_up_to_twice_the_true_one` | Pairs may be 5 ms apart and not 3. Or three standard errors are enough. Or a viewer counts again after 10 s. | Of 60 seeds, 6 were over an eighth off before, and 5, 6 and 6 after. The second change also saw a limit on one clear link. | The same seeds fail with each, so we think that the error is in how the delays are timed. |
| `starvation.known_issue_a_long_burst_costs_the_last_overlays_although_the_loop_has_its_processor` | A starved edge answers 204 when a wait ends, and sends plain only at the last chance. | 475 and 490 plain of 28,500 became none. Of 210 related tests, only that of the rule itself failed. | It costs a starved loop a second request for each such viewer. That trades plain video for a risk of late video, and it was not played on real starved hosts. |
| `loop_capacity.known_issue_a_rush_whose_standbys_fall_on_one_edge_loses_joins` | Standbys come four or ten times more slowly. | 533, 200 and 0 failed joins became 305, 0 and 0, and then none. | At ten times, `handshake_storm.twelve_thousand_viewers_an_edge_who_have_their_standbys_outlive_a_site` and a test of HD fail. A refused join breaks no promise. |
| `stated_link.known_issue_others_downloads_keep_joins_out_of_a_link_with_four_times_the_need` | A stated rate is doubted only once bursts fill a whole period, or in effect never. | 437 of 900 admitted became 672, and then all, with none late. | The first gives up the room for a lost site, and mends nothing. With the second, a rate that is four times too high is not corrected. |
| `failover_reserve.known_issue_five_sites_keep_over_a_tenth_more_room_than_any_loss_needs` | All shares are scaled up until the worst loss fills some edge. | That test's limit is met, and 31 simulations of links and lost sites pass. | It admits up to a tenth more stock players in every cluster, and was not played on real processes. [Two lost sites](two-sites-lost.md#what-remains) already make a few late. |

`sudden_crowd.known_issue_on_the_real_feed_a_segment_or_two_is_late_now_and_then` was traced, and no change was built. Two seeds of 30 fail, with three late segments in all. Each is a joiner's first segment, which its own edge did not
answer for 2 to 3 s while the crowd's handshakes filled the link.

## Backlogs

The only change that [the sums](bugs/sudden-squeeze-and-long-backlog.md#a-stalled-encoders-backlog-on-slow-hosts) leave is to admit fewer. We played that on three links that admit 90 viewers.

| Admitted | Late when three segments come at once | When four do |
|---|---|---|
| 90 | 147 | 312 |
| 66 | 36 | 123 |
| 51 | 0 | 42 |
| 45 | 0 | 18 |
| 39 | 0 | 0 |

So every cluster would refuse about four viewers in ten all the time, and a longer stall would still be late. A backlog on slow hosts has the same sum, and nothing more was tried for it.
