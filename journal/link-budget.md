# What else a link's budget must count

[The first budget](known-capacity.md) counted only video whose rate had been seen.

## Viewers who wait for kick-off

They reserved nothing, so an edge with 1 Gbit/s could admit its whole `capacity` before the first segment, where 98 viewers of HD fit.

| Option | Why |
|---|---|
| Refuse joins until the first segment | Everybody would then join in the same second. |
| Charge every newcomer for HD while any match has not started | Tomorrow's match would hold back today's. |
| **Charge 6.2 Mbit/s for each viewer of a match that has not started** | Chosen. The first segment replaces the guess at once. |

The guess is 1080p with sound. Dearer video can still overfill the link, and cheaper video has joins refused until it starts. A rate that the operator states for each match would mend both, and is not built.

## A crowd's handshakes

Handshakes leave outside the send window, and those who are refused have one too. Joins now also wait while the burst, the joiners' first segments and the last half second's handshakes would fill over 92% of a stated link.

Each row is 72 simulated crowds of twice what the link carries: eight seeds, three moments of a period, and three spans. The figures are late segments.

| Rule | In 5 s | In 3 s | In 1.5 s | Crowds with any late | Mean admitted |
|---|---|---|---|---|---|
| Joins fill half of the limit in a period, as before | 0 | 7 | 226 | 10 | 528 |
| Handshakes of 3 KB are counted, in its place | 0 | 0 | 128 | 7 | 531 |
| **Both** | 0 | 0 | 24 | 1 | 534 |
| Both, with 4 KB | 0 | 0 | 27 | 1 | 538 |

The simulated handshake has 1.5 KB. With the first seed, counting 2 KB left 2 late, and slowing the pace by the handshakes' bytes as well left 45.
A crowd that comes in half a second needs more than the link for its handshakes alone. Only a listener that paces them could keep that from those who watch.

## An unstated link with no bursts

Without a stated rate, `stock-spill` admitted too many: 40 links of 20 Mbit/s, 8,000 viewers of whom 90% have stock players, and a site killed.
We first blamed the speed at which the estimate fades. A log of each period showed otherwise. Stock players ask at moments of their own, so responses did not wait for long enough to give a speed until the link was 60 to 80% full. That speed was then often 20 to 40% too high.

An edge now also uses pairs. When two viewers' responses leave within 3 ms, a link that they share delays the second by the time that the first takes. Viewers' own lines delay either alike.
The rate counts once it is four standard errors from chance, with each viewer counted once in 30 s, so that one household cannot set it. It then bounds admission as the network card's rate does, and never paces anything.

| Build | Seed | Admitted | Late |
|---|---|---|---|
| The worst cost capped at 1.5 times the last burst's, since removed | | 5,892 | 32,173 of 342,982 |
| df6ae070 | 15 | 5,779 | 1,064 of 361,755 |
| With [the least pace](least-pace.md), and no pairs | 15 | 6,299 | 54,385, with 317,426 answers |
| With pairs, on two hosts | 15 | 5,054 and 5,222 | 0 |
| The same | 9402 | 5,224 | 0 |
| The same, with the rate stated | 9401 | 4,524 | 0 |

Each run had 12 cores. Timers have steps of 1 ms, so pairs show nothing of a link that carries a response in much less.

One slow burst on a busy host used to lower the limit for about 10 s. A cost is now remembered only once two bursts running have shown it.

## Slow lines first

After a loss, a stated link's burst takes 1.8 s, and a line that needs 0.8 s cannot start at the end of it. These are late segments of about 2,700, over three simulated seeds in which a third of the lines are that slow. Each row adds to the one above.

| Change | Late |
|---|---|
| None | 169 |
| Newcomers start first, and then the slowest lines | 66 to 93 |
| A slow line starts early, by half of what it takes beyond the median | 8 |
| Where everyone fits, a viewer is given up at 2.3 s and not at 2 s | 4 |

Order alone leaves the link idle at first, and the slow lines' last bytes then pile up with the quick ones'. It applies only to stated links: on others it took the network's queue for slow lines, and made 19 segments late.
The last change also took stated crowds of 1.5 s with any late video from 13 of 48 to 2.

**Real processes show far less gain.** `own-lines.toml` had 63 late of 1,001 at f767c5f0, with 75 admitted, and 89 of 1,166 with order alone, with 88. Its stock players allow a whole response 0.8 s, and the slowest lines need all of that.
Those players ask again and again, and each try takes the link's time. The scenario was not played without them on the new build.

## What a stated rate already mends

- **A large logo.** With the rate stated, eight seeds of everyone asking for 1 MB had none late, since logos leave at the stated pace.
- **Matches out of step.** The limit is arithmetic, and does not look at downloads.
- **Other people's downloads** are not mended. Eight of them keep the queue full, so the link does not have the stated rate left. None was late, and 493 of 900 were admitted.

## Handshakes made a stated rate look wrong

A crowd that came within 1.5 s got 442 places where 450 were due. Its handshakes slowed the burst, so the edge doubted the stated rate, and its estimate then recovered slowly.
The time that handshakes take of the link now counts among what explains a burst.
