# Viewers who had moved were counted nowhere for some seconds

**Found by** the model that [stopped them being counted twice](viewers-counted-twice.md).

**How it showed.** In a simulation with 1,500 viewers, the status said 1,000 for 4.3 s after an edge froze, and 1,256 for 1.3 s after one was drained.

**Cause.** A newcomer is left out for 4.5 s, since its old edge counts or names it for that long. A silent edge cannot, and nor can one with over 256 to name.

**Fix.** Each report also says how many newcomers it leaves out. If an edge has fallen silent in the last 10 s, or has run out of names, an origin counts those newcomers at once, but only as far as they bring the total back to its highest of those 10 s.
The drain is now exact throughout. The freeze is low only until the new edges' next reports, which was 0.3 s. A viewer who has yet to reach another edge has no slot, and is not counted.

**Tried first.** Newcomers were counted up to the silent edge's last figure. That mended the freeze and not the drain, and said 2,000 when a second move followed the first.

**Cost.** If the audience falls during such a move, the total can keep its earlier value for a few seconds. Edges of 0.6.0 report no newcomers, so theirs are counted as before.

**Tests.** The last three in `tests/edge/viewer_census_test.cpp`, and `Status.NewcomersCountAtOnce…`.
