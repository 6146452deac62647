# A node answered from an old copy of the matches as if it were current

**Found by** the ledger, operator, record and leads testers, all models.

**How it showed.**

- A node was cut off while a final match was deleted and its name used again. It gave the deleted match's bill, final and
  dated now, for as long as the cut lasted. `touchline impressions` printed it and exited 0.
- At such an origin, `erase` and `revoke` acted on the deleted match and exited 0. The sessions played on.
- A cut-off edge refused a new sponsor with a final 422, and served the old catalogue.
- After a 600 ms hiccup, a join to a new match got a final 404, 10 times of 10.
- After a power loss, every edge answered a stock player's reload with 400 until the origins were back. So did an edge in
  the 700 ms after a cut, if a backlog of segments had come meanwhile.
- A join that waited for the feed to return got a session of a deleted match, and not of the live one with its name.

**Cause.** Each route decided for itself whether to ask if the node was current, and most did not. The origin skipped its
check for a deletion exactly when it had lost etcd, to keep totals readable. Being current also lasts 700 ms past the last
heartbeat, and an origin's lease adds a second.

**Fix.** Heartbeats carry the time at which etcd last confirmed the matches, and every node knows that date for its own copy.
A request by name says how fresh a copy it needs (`match_freshness.h`), and one function at each kind of node enforces it.

| Request | Needs |
|---|---|
| Totals of a match that has not ended | A copy under 29 s old. `complete_as_of` is no later than the copy's date. |
| Its catalogue, or a join, which looks its match up only then | The live feed |
| Anything by name about an ended match; `revoke` and `erase`; a 404 for a name, track or init; a 400 for a reload or rendition; a 422 for a choice | A confirmation newer than the request |
| Video, receipts, leases, and a logo by its hash | Nothing: they go on with every origin down |

**Options.** Dating only the final totals leaves the writes. Waiting for a heartbeat that an origin *sent* after the request
is about 125 ms quicker, but an origin that has just been cut off vouches for another second. Serving an ended match's totals
for 29 s, with their date, still lets a command print a deleted match's bill as final.

**Cost.** At an edge, the answers of the third row wait for etcd's next read and a heartbeat, up to about 650 ms. Without
etcd, totals by name stop after 29 s, and at once for an ended match.

**Tests.** `MatchLookup` (seeded), `LateRequests.AnOriginWithoutEtcdFindsAMatchOnlyForAnAnswerThatCarriesItsDate` and
`stale_copies.a_choice_outside_the_catalogue_is_refused_only_by_an_edge_with_the_feed`.
