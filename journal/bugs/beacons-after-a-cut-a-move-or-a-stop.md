# Beacons were wrong after a break was cut short, a change of edge, or SIGTERM

**Found by** a tester, a model, who compared [counting from the stored set](../ads-from-the-stored-set.md) with 0.7.0. No release had these faults.

## Beacons for ads that were never shown

**Cause.** An edge read the session's events over the range in the delivered segment's seal, which has the break's planned end. If the break was ended early and another begun, that range took in the second break. Its events were marked as reported, and sent to the first break's URLs wherever the creative was the same.

**Fix.** The range ends at the newest segment whose seal, at this edge, is of the same break. Whichever edge delivers a later segment reads further.

The counts did not have this fault. A receipt names its play's first segment, and an event counts only in a run of that play. The test checks the totals too.

## A hole where a viewer of parts changed edge

**Cause.** A segment in parts was delivered only if one edge had sent all of them. That costs a sponsor one segment, but a hole voids the rest of an ad.

**Fix.** For an ad, the edge that delivers the last part takes those that it never sent to have come from another edge. The receipt already went by that rule. A viewer who begins in the middle of a segment is thus counted for all of it. Storing each part would be exact, at several times the writes, and was not built.

## SIGTERM dropped up to 10 s of beacons

**Cause.** Beacons wait for their deliveries to be stored, and the process ended at once.

**Fix.** If any beacon waits, the edge stores what it holds, and serves for 2 s more while it stores each new delivery within 40 ms. A second signal ends it at once.

**What is left.** The 2 s are fixed, so beacons that a slow tracker has not taken by then are lost, as is a delivery in the last moment. An edge with no beacon waiting still stops at once and loses its deliveries, and `delivered` says that it is incomplete. `drain` waits for all deliveries.

**Tests.** `served_break.one_that_is_ended_early…`, `break_in_parts.*` and `served_break.an_edge_that_is_told_to_stop…`.
