# A squeeze keeps under a third of the simplest players who fit on time

Open. The independent check, which a model wrote, found it.

**How it shows.** A link drops to about a third of its audience's need. Of 379 segments that it could carry, 50 to 105 are on time, where 266 are required. Over 1% of
answers also begin late.

**Cause.** Each player who waits gets a 204 about four times a second, and those take a third of the link. [The bytes](../independent-check.md#where-a-squeezed-links-bytes-went) show that
a perfect server would only just pass.

**Tried.** Serving those nearest the live edge first, and a pace for 204s, came earlier and did not mend it. Starting each burst small changed nothing: 105 and 55 against 70 and 101.

With seats, a simulation tried other answers for the unseated. It has six edges and 186 of the simplest players, on one link that drops from 28 to 7 Mbit/s. 385 segments fit in the 10 s that are counted, and each row has six seeds.

| The unseated get | On time | New connections |
|---|---|---|
| 204, as now | 20 to 84 | 247 to 579 |
| 503 with `Retry-After`, at once | 0 to 2 | 2,188 to 2,457 |
| That 503 when `wait` ends | 0 to 10 | 1,844 to 1,941 |
| 204, held until 330 ms past `wait` | 0 to 7 | 1,571 to 1,786 |
| 204 at the end of `wait`, or 100 ms later | 3 to 85 | 167 to 783 |
| 204, and one who hangs up loses its seat | 16 to 82 | 247 to 610 |

So a prompt refusal is far worse. That player takes a 503 as a reason to dial its next URL, and a handshake costs the link several 204s. The seeds with the fewest reconnections have the most on time.
Players that follow `Touchline-Wait` get 198 to 251 on time. A lower rendition for the unseated alone was not built: the edge already lowers everyone's once the link is 85% full, and this match has only one.

**Tests.** `independent.known_issue_overload` and `independent.known_issue_quotas` require this rule to be broken, and every rule that is not about time to hold. They only count six
about time: one is [another known issue](stale-choices-crossed-a-full-link.md), and on shared cores three of the rest broke, two by the hundred, so they are judged in the full run alone.
