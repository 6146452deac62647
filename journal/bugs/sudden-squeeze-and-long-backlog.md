# Video is still late after a sudden squeeze, and after a long stall on slow hosts

Partly open. Earlier rehearsals found both.

## A clear link drops to 120% of the need

**Cause.** The window of a clear link was wide open, so the next burst overflowed the queue, and TCP's time-outs doubled. In the simulation about 810 of 7,200
segments were late, by up to 12 s.

**Fix.** Each burst starts with an eighth of itself, as TCP restarts after a pause. Each acknowledgement that met no queue lets seven times as much follow. A light
burst then takes one round trip more, 81 ms where it took 51. It is left out where that is over 80 ms, where others keep a queue, and for large segments,
whose TCP starts slowly by itself. That stage of `squeeze.toml` had 1,109 late in one run of 0.4.0, and 287, 34 and 0 in three with the fix.

| Variant, behind a queue of 100 ms | Simulated runs with late video | |
|---|---|---|
| As it was | 16 of 16 | |
| Every burst spread over 150 or 300 ms | 3 of 4, and 0 | With 300 every edge is always over its goal. |
| An eighth, growing eightfold whatever the queue | 4 of 8 | |
| An eighth, growing fourfold | 1 of 8 | Two round trips more |
| A sixteenth, growing less as the queue grows | 0 of 12 | Three runs of that stage had none late. But an edge that writes for 150 ms stands idle for 20, and tests of that and of a squeeze to half fail. |
| An eighth, likewise. **Kept.** | 0 of 16 | |

**What remains.** An eighth can still overflow the queue, above all a short one. Behind 20 ms, a sixteenth left about 100 late where 1,300 were, and behind 5 ms it gained nothing.
`burst_mbit_s` covers a link that is known to vary.

A link that drops under the need cannot be on time for all. At half the need, half the bytes that are due in a period cannot cross in it. Plain
segments are no smaller, and nobody who is watching is turned out.

**Tests.** `shared_queue.a_clear_link_that_drops_to_120_percent_of_the_need_makes_nobody_late`, and
`short_queue.known_issue_a_clear_link_that_drops_to_120_percent_of_the_need_makes_video_late`.

## A stalled encoder's backlog on slow hosts

Seven segments that come at once share one deadline, and cost seven periods' work. The guess was that their render deadlines were too late. But in
the simulation nobody is late while reading and writing them takes up to 1.85 s, whatever compositing costs. At 2.2 s about 2,200 are late.

That was with the simplest player. With the real one, a backlog that needed only 1.7 s was late too.

**Cause.** A viewer who is behind has its next request read first. So the first to be answered took all seven segments while others' polls lay unread for over a second. The edge still called
itself on time, so those hedged, and each hedge cost another edge a new connection.

**Fix.** For two periods after segments have come together, live players' requests are read in turn. The delay that players are told counts every segment of the backlog.

| Variant: runs of 12 with late video, late in all, and hedges a run | It needs 1.7 s | It needs 1.85 s | |
|---|---|---|---|
| As it was | 2, 163 and 82 | 6, 1,070 and 119 | |
| Requests are read in turn | 0, 0 and 306 | 8, 508 and 444 | |
| That, and players are told to wait. **Kept.** | 0, 0 and 21 | 3, 270 and 57 | |
| They are also told to wait during the stall | 0, 0 and 1 | 2, 52 and 22 | A player would be slow to notice a dead path for as long as any stall lasts. |

**Wrong guess.** That telling players to wait would be enough. It changed nothing, since those who hedged had had no answer yet.

**Cost.** More of such a backlog is plain: in one run 3,205 of 6,300, where 37 were.

**What remains.** A backlog that needs over 2 s of a loop cannot be on time. Each segment costs one read and one write, plain or not, and a stall can be of any length. In the expected failure
that is 2.2 s, and the 2,200 of 25,200 that are late are about that excess. Room for seven segments would mean admitting a seventh of what a loop can carry, and the eighth would still be late.

The same sum holds for a link. Joins fill 61% of it on three sites, so a segment takes 1.23 s, and three that come at once take 3.7 s of the 2.3 that they have. Any order of sending leaves 1.4 s of that late, which is a segment and a seventh for each viewer.
Room for three would refuse 38% of those who are admitted now, and a fourth would still be late. So nothing was changed.

**Tests.** `backlog.*`. `starvation.known_issue_a_long_stalls_backlog_is_late_on_slow_hosts`, and its control
`starvation.a_long_stalls_backlog_is_on_time_if_the_loop_can_write_it`.
