# Two sites of five, lost on full links

`restless_crowd` fills five edges with live and stock players, who seek and pause. Two sites then go silent at random moments within 20 s. The three links that remain carry 45 viewers each, and have time for 47.
That is within the fault budget, yet 38 of 60 seeds had late video. We had put it all down to stock players that go from edge to edge. Each late viewer's own history showed four causes, and the worst was another.

- [A viewer was told to wait for 8 s](bugs/told-to-wait-for-a-silent-edge.md), and then its edge went silent.
- [Stock players were redirected to a silent edge](bugs/redirected-to-a-silent-edge.md).
- [Players that had gone on kept their places and seats](bugs/passing-players-kept-their-seats.md).
- [Players who were half a minute behind went ahead of live ones](bugs/old-segments-overran-a-full-period.md).

## What each fix gains

| Build | Seeds of 60 with late video | Late in all |
|---|---|---|
| Before | 38 | 231 |
| All four | 3 | 7 |
| All but the shorter wait and the freed places | 32 | 237 |
| All but the freed places and the redirects | 22 | 146 |
| All but the freed places | 16 | 132 |

These were drafts behind switches. As first built, they had 1 of 28 seeds, with 2 late. With [two later changes](bugs/a-little-late-meant-nothing-for-seconds.md) they had none of 14. Each build admitted 131 viewers on average, so the fixes cost none.

## What did not help

The first four rows have 24 seeds. They add to the shorter wait and the redirects, with which 7 seeds had 24 late.
The rest have 36 seeds. They add to those two and the freed places, with which 8 seeds had 25 late.

| Change | Seeds with late video | Late in all |
|---|---|---|
| A newcomer has two turns | 13 | 97 |
| One who leaves a working edge keeps its date | 10 | 74 |
| One who hangs up loses its seat, but keeps its place | 8 | 32 |
| Stock players are not redirected until twice the limit | 5 | 24 |
| An edge over 85% full moves viewers to one that is under that | 11 | 26 |
| The same, to any emptier edge | 10 | 33 |
| 4% fewer are admitted | 8 | 22 |
| The limit with reserve is 4% lower | 10 | 44 |

We had guessed that evener edges, or a little more room, would be enough. Neither was, since the overrun came from who was sent first.

## What remains

With the sites lost at random moments, about one seed in sixteen still has a few late segments: 12 of 200. Those that we traced were of three kinds. The sites went silent within a second of each other,
a paused stock player woke and tried both of them first, or a viewer had been [told to wait](bugs/told-to-wait-for-a-silent-edge.md). Letting a lost edge's stock players have the newest six segments in turn left 9 of 200, which is within chance, so it was not kept.
Giving up seated viewers 200 ms later changed no seed of 150. `restless_crowd_at_a_loss.known_issue_a_few_are_late_now_and_then_when_a_second_site_is_lost` shows it.

If both sites go silent at the same moment, 12 of 14 seeds still have late video. They had 73 late in all with the four fixes, and 171 without.

The lost sites' viewers need 0.6 to 1.6 s to notice and arrive, and the other links are idle for much of that. Each link then owes 18 more segments of 42 ms, or 760 ms.
It has 100 ms to spare in a period, and the promise allows 300 ms more. So unless half of those segments leave in the period of the loss, the last viewers of the next are late. They then catch up only in what is spare, which takes seconds.

Admitting 7% fewer left 2 of 14 seeds, with 9 late. We did not keep that, since every cluster would refuse those viewers all the time and the case would still not be mended.
`restless_crowd_at_a_loss.known_issue_a_few_are_late_when_two_sites_go_silent_together` shows it.
