# What a viewer reserves of the link

A viewer used to reserve what viewers had lately been sent. That was wrong for [a still picture](bugs/still-picture-freed-the-link.md), [an ad](bugs/ads-were-dearer-than-the-match.md) and
[a long segment](bugs/early-viewers-reserved-two-seconds.md). It now reserves a planned rate, which follows from the catalogue and the seals. [The manual](../docs/overload.md#work-out-an-edges-limit) has the rule.

## Options

Only the last was built. The others were judged by reading and by sums.

| The planned rate | Verdict |
|---|---|
| The seal's peak | One busy segment would refuse viewers for the whole match. Video of 1.1 Mbit/s with one segment at 3 would admit 37% of those who fit. |
| The highest mean over 10 s | It needs a history at the origin. It also misses a busy segment that recurs: one in five at three times the rate gives 1.4 times, and that segment then needs 2.8 s of a full link. |
| Each edge's own memory of the match | An edge that restarts at half-time has only the five minutes of seals that it is sent, and origins could not encode ads by it. |
| **The highest rate of two segments in a row, kept in the seal; and the second largest segment of the last five minutes** | Kept. It takes three numbers a track, follows a step at once, forgets a lone segment, and plans for one that recurs. |

What viewers are really sent still counts where it is more, as it is with playlists and bands. So video of constant rate admits as many as it did.

A viewer reserves the rendition that it last asked for. Reserving the top one for all would refuse a third of an audience that divides 5, 3, 2 among 6, 3 and 0.8 Mbit/s.
A crowd that joins on the lowest rung and then climbs is held down by lower renditions instead.

## What no plan covers

The first segment that is dearer than any stated or seen rate. On three full sites it must be 1.8 times the planned rate to be late. The catalogue's `max_kbit_s` covers it.
