# With real video on a shared link, one edge stayed slow while the link was idle

Partly open. A developer, a model, found it in simulation.

**How it showed.** Three edges filled one link to 60% with video of 115 KB, and viewers asked for sound 40 ms into their video. In 14 seeds of 36,
one edge's video was late for several periods.

**Cause.** The other edges' bursts overflowed the queue, and its window was cut. After a loss a window grows by 1.5% a round trip, which is meant for queues too short to
show as delay. This queue held 100 ms, and was empty for most of each period.

**Fix.** There is no such caution if the queue has lately shown as delay, nothing has been lost for 400 ms, and bursts take over 70% of a period.
And delay cuts the window of an edge that is behind by as little as half as much.

| Variant | Seeds of 36 with late video | Late segments |
|---|---|---|
| As it was | 14 | 640 |
| An edge that is behind puts up with more queue | 1 to 5 | 37 to 75 |
| It is cut less | 1 to 5 | 64 to 132 |
| No caution at all once the queue has shown as delay | | Tests of squeezes and of queues that hold a few responses fail |
| Caution ends only as in the fix | 1, and 6 of 120 | 1, and 105 |
| That, and cut up to four times less | 0 of 120 | 0. A test of two links admits 12 where it allows 9. |
| That, and cut half as much. **Kept.** | 1 of 120 | 1 |

**What remains.**
- On lines of 5 Mbit/s, 5 seeds of 30 give a false speed of the link: [the cause](window-cut-with-a-small-real-audience.md). It is at most 370 ms a burst, so no join is refused
  and nothing is late. `rare_real_audience.known_issue_video_behind_its_own_sound_on_slow_lines_gives_a_false_speed`.
- Behind a queue of 5 ms, one seed of 60 drops 5.05% where 5% is allowed. `rare_small_segments.known_issue_a_queue_too_short_to_show_as_delay_drops_over_5_percent`.

**Test.** `edges_with_sound.none_stays_slow_beside_an_idle_link_if_sound_is_sent_amid_its_video`.
