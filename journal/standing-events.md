# The match's state follows from the events that stand

The tracker folded events in the order of their arrival, and each correction patched what had been derived so far. A supplier's backlog, or a desk
beside a supplier, brings events out of order, so each new kind of lateness was a new bug.

Incidents, periods and notices are now kept as last reported. Counts, retractions, own goals, second yellows, the shoot-out and the clock are derived from them afresh
for each seal, in the order of their stamps, with `seq` breaking ties. Tracking stays incremental. Promise 1 still decides which events the tracker is given.

| Option | Outcome |
|---|---|
| Compare stamps in the three places that testers had found | Rejected. Cards, checks and figures had the same fault, and the two `recount_` functions would have stayed. |
| Derive after every event | Rejected by arithmetic: a batch of 5,000 incidents in a match of 100,000 would take 500 million steps. |
| Derive in place, when the state is next read | Rejected. Tracking finds players in the same list, so the bytes would depend on when an origin had taken snapshots. |
| Store only the reports, in a new format | Rejected. An origin of 0.6.0 could not seal from such a snapshot during an upgrade. |
| Derive on a copy, store the derived state, and clear what is derived on reading it | Chosen. The format is unchanged, apart from new fields. |

Two things still depend on arrival. A goal by a shirt number is taken for an own goal only by the tracking that came before it, since a tracker that starts
later may never see the scorer. Distance and possession count while the period that is known at the time is running.

The model that tested the change found four faults in its first form. Judging shirt numbers in hindsight gave an own goal to a substitute who came on an hour later. A kick
that 0.6.0 had amended from a goal to a miss was read back as a goal. A retraction with its goal's stamp no longer ended a check, so such a one now goes by its place in the feed.
An amendment of half-time, stamped as it was sent, brought the break back, so one that would pass a later period now keeps its old stamp.

An amended notice keeps its earliest stamp. The runbook's helper stamps an event with the present time, so mending an old figure would otherwise undo a newer one.

`arrival_order_test.cpp` shuffles 300 seeded matches, and takes a snapshot after every event.
