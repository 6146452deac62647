# The room for a lost site assumed that all links were alike

**Found by** a model that was writing the manual's limits.

**How it showed.** In a simulation, links of 100, 20 and 20 Mbit/s admitted 212 viewers. The two small ones carry 94.

**Cause.** The share counted machines.

**Fix.** Edges report their stated rates. Each link's share is the part of the total rate that the worst loss leaves.

**What remains.** Processors are still taken to be alike. `status` says when the audience would not fit them.

**Test.** `room.small_links_must_hold_the_viewers_of_a_large_one`.
