# A season of kept matches stopped the feed, and then the whole cluster

**Found by** the origins tester, a model. The record tester, a model, found the seals.

**How it showed.** With 175 large catalogues (17.5 MB), an edge that missed one match's end never got the feed again. With 150
it did. At 679 and 932 such matches, with no fault, all three origins used a whole core each, and every node was unhealthy.
An edge that restarted five minutes into a match of 1 s segments, with 31 KiB of sponsors and a 7 MB base, stayed out too.

**Cause.** An edge that lacked any creation, end or deletion was sent every match with its whole catalogue, in one packet. Seals
were bounded by their number alone. The
mesh drops a packet over 16 MiB, so the edge asked again every 250 ms. For each request, and twice a second besides, the origin
also copied every match's head on its loop.

**Fix.** The request says, in a byte for each match, how much of its life the edge knows. The answer holds only the rest, in
packets of about 2 MiB, and at most 16 MiB at a time. Seals are bounded in bytes too. The origin no longer copies the heads,
since it is told of each change anyway. An older edge sends no such list, and gets everything, as before. An origin that
starts reads the heads 128 at a time, since 45 MB of them had already taken the 2 s that one call to etcd may last.

**Options.** Splitting the listing alone leaves each small gap costing the whole season. Leaving out ended matches' catalogues
would break their totals and pages at edges.

**Tests.** `Season.AnOriginThatStartsReadsTheHeadsAPageAtATime`, `listing.reaches_an_empty_edge_whatever_its_size`, `holds_only_what_the_edge_lacks` and
`seals_are_sent_in_packets_of_bounded_size`. `long_season.no_message_grows_with_it_and_a_small_gap_costs_little` is seeded, with faults.
