# Seats made more video late in a squeeze than 0.6.0 did

**Found by** a model that [played the shipped scenarios in turn with 0.6.0](../scenarios-beside-0.6.0.md).

**How it showed.** `squeeze` and `squeeze-short-queue` had 6% more late segments than with 0.6.0.

**Cause.** When a link drops to half of the need, half of the next burst is late. The edge had room for everyone until then, so it sent that burst in the order of the requests, and any half was late.
It then seated those who had watched longest. Half of those were behind, and had to catch up, while as many who were on time lost their seats. 0.6.0 simply kept whoever was on time.

**Fix.** On a link with no stated rate, a burst of over 300 ms goes in the order of the seats even while everyone has one. So those who are late in the first short burst are those who will have no seat.

We simulated the scenario's stages with 3,000 viewers, and changed one thing in each row. The figures are the late segments of seeds 1 to 3.

| Change | Late |
|---|---|
| None | 24,058, 24,161 and 24,254 |
| No seats, as in 0.6.0 | 23,692, 23,344 and 23,592 |
| Seats fill all of the estimated rate, and not 92% | 23,926, 24,251 and 24,135 |
| Late viewers are not moved to other edges' reserve | 24,210, 24,261 and 24,384 |
| Players are told to wait for as long as in 0.6.0 | The same as with no change |
| **Long bursts go in the order of the seats** | 22,964, 23,042 and 23,076 |

**Wrong guesses.** We had suspected the slack in the seats, and the moves, since real runs had four times as many as 0.6.0.

**Not kept.** The same order on links with a stated rate. `restless_crowd.nor_when_a_second_is` then failed 12 seeds of 150, against 7.

**Cost.** Each response of such a burst is looked up once more, before it is queued.

**Test.** `squeeze.of_a_busy_link_falls_from_its_first_burst_on_those_who_came_last`. Over 20 runs, 180 to 225 late segments were sent in the first 8 s without the fix, and 49 to 127 with it.
