# Changing sponsors in mid-match

**Problem.** A composite made on one machine is served by another, so an overlay has to be a function of the seal and the
combination. Sessions and receipts name a sponsor by its index in the catalogue. Sponsors now change while both are in flight.

| Option | Outcome |
|---|---|
| Edges apply the newest catalogue that they have heard of | Two edges give different bytes for one segment, and "no segment 4 s later" needs a lease. |
| Sponsor changes as events in the feed | `seq` belongs to the publisher, and a stamp in the future would hold a withdrawal back. |
| The seal names a revision, and edges keep every revision | Smallest seals, but an edge can hold a seal that it cannot render yet, and revisions need expiry. |
| **The seal carries the records** | No cost for a match that never changes a sponsor, and about 120 bytes for each one that it does. Chosen, with a cap of 32 KiB. |

A change replaces the video head by compare-and-set, as a seal does, so the two are ordered with no clock. The list of names only
grows, so indexes keep their meaning. A withdrawal does not touch sessions: `shown_combination` maps a choice to what is shown,
and the receipt names that sponsor. Rewriting 1.2 million sessions' preferences would take far longer than 4 s.

The catalogue still travels to edges, under a revision that heartbeats name, because joins need it between segments. An edge can
meet an index that it has not heard of. It answers 503, as for any other lag.

**A wrong first design.** Choosing a withdrawn sponsor always got 422. With every sponsor withdrawn, nobody could then join, even
for plain video.
