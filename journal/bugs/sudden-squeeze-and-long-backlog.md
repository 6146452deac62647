# Video is still late after a sudden squeeze, and after a long stall on slow hosts

Open. Both are open. Earlier rehearsals found them.

## A clear link drops to 120% of the need

The window of a clear link is wide open, so the next burst overflows the queue, and TCP's time-outs double. In the simulation about 930 of 7,200
segments are late, by up to 12 s. In `squeeze.toml` it is 700 to 3,000 of 90,000.

The only cure found is to pace every burst, on clear links too. These are four simulated runs each:

| Every burst is spread over | Late | |
|---|---|---|
| 150 ms | 0, 6, 8 and 96 | |
| 300 ms | 0 | No hedge and no move. But every edge is then always over its goal of 300 ms. |
| 600 ms | 0 | The edge takes its own pace for a full link, and refuses about 130 of 900 joins. |

It was not adopted: the load states, the load bound and the players' hedges all rest on that goal. `burst_mbit_s` gives the same pace where a
link is known to vary. Starting each burst at a tenth and doubling it each round trip might cost less, and has not been tried.

A link that drops under the need cannot be on time for all. At half the need, half the bytes that are due in a period cannot cross in it. Plain
segments are no smaller, and nobody who is watching is turned out.

**Test.** `shared_queue.known_issue_a_clear_link_that_drops_to_120_percent_of_the_need_makes_video_late`.

## A stalled encoder's backlog on slow hosts

Seven segments that come at once share one deadline, and cost seven periods' work. The guess was that their render deadlines were too late. But in
the simulation nobody is late while reading and writing them takes up to 1.85 s, whatever compositing costs. At 2.2 s about 2,200 are late.

Room for that would mean admitting a seventh of what a loop can carry. `load/stall-on-slow-hosts.toml` on five cores had 12,037 late before the
changes to admission, and 15,858 after, in one run each. The flush also brings 4,000 hedges, which the simulated players do not send.

**Tests.** `starvation.known_issue_a_long_stalls_backlog_is_late_on_slow_hosts`, and its control
`starvation.a_long_stalls_backlog_is_on_time_if_the_loop_can_write_it`.
