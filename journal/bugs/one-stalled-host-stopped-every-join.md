# One stalled host made every edge refuse joins

**How it showed.** In the opening of [a quarter of the final](../the-whole-final.md), 6,069 of 75,000 joins were refused while the network had a seventh of its capacity.
Of 250 edges, 188 began to refuse within the same 100 ms. The refused were told that the network was full, so some waited 30 s, and the run's good share fell to 99.78%.
Networks of 64 and 72 edges had refused nobody, at the same rate for each edge.

**The cause,** by reading. Edges with no stated link may share a bottleneck, so they add up their links' room. One that has not met its link's limit adds nothing.
So a single edge with too many makes the whole sum negative, and every other edge then takes only 80 joins in 2 s. The opening brings 120.
A host that stalls for a moment looks like a full link, and the more hosts there are, the surer it is that one does. No metric records an edge's room, so we did not see which edge it was.

**Options.**

| Option | Verdict |
|---|---|
| Let edges with no known limit add their spare capacity | Not built. On a link that really is shared, the edge that has yet to notice would then outvote those that have. |
| Heed only the edge's own site | Not built. The rule was made for sites that share one queue. |
| Heed the full links of a site, or of the network, once an eighth of its edges have one | Kept. Networks of up to eight edges behave as before. |

Its cost is that a few edges of a large network, in different sites and behind one link, now go by their own measures alone.
The next quarter refused none of its opening.

**A test at its margin.** At first every full edge's note had two more bytes. That alone gave `shared_queue`'s crowd that comes in one period a segment of 2,363 ms, on three edges whose rules had not changed.
A lone edge now leaves the count out, since its room implies it. That does not mend the crowd's case, which is among the known issues.
