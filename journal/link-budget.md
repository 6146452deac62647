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

## An unstated link's estimate fades at the wrong speeds

This is open. The worst cost that an edge has measured fades by a tenth a period, or by half when the period gave no speed.

- **Too slowly.** One slow burst on a busy host set an edge's limit to 345 viewers of HD, although the next bursts took a third as long.
- **Too quickly.** In `stock-spill`, one full edge's limit went from 124 to 281 in 4 s, and it then admitted 32 more. Its send window had probably forgotten the link.

For the first, we capped the worst cost at 1.5 times the last burst's. With that, unstated `stock-spill` admitted 5,892 and had 32,173 late of 342,982, nearly all after the kill.
A second run, with far more work on the host's other cores, admitted 5,639 and had 183,031 late. The goal is under 1%.
The cap was removed, since it can only admit more. Neither run was repeated without it, so it is not known to be the cause. The next thing to try is to hold the estimate for three periods that give no speed.

With stated links, one run before these changes admitted 4,579 with none late.

## What a stated rate already mends

- **A large logo.** With the rate stated, eight seeds of everyone asking for 1 MB had none late, since logos leave at the stated pace.
- **Matches out of step.** The limit is arithmetic, and does not look at downloads.
- **Other people's downloads** are not mended. Eight of them keep the queue full, so the link does not have the stated rate left. None was late, and 493 of 900 were admitted.

## Handshakes made a stated rate look wrong

A crowd that came within 1.5 s got 442 places where 450 were due. Its handshakes slowed the burst, so the edge doubted the stated rate, and its estimate then recovered slowly.
The time that handshakes take of the link now counts among what explains a burst.
