# After a power loss, edges reopened a closed match

**Found by** the origins tester, a model. The guards tester, a model, found the join.

**How it showed.** The edges came back before the origins. A player posted receipts for a match whose totals were final, and
got 200. They were never counted. With no fault at all, a join to a closed match got 201, and a URL that gave only 410.

**Cause.** An edge hides a match's end until it holds the last seals, so that playlists do not end early. Seals are not
saved, so a restarted edge hid every end, and the test for closing read the same field. Joins had no such test.

**Fix.** The end is known as soon as it is heard of, and is saved, as are changes of sponsors. Closing goes by that, for joins
too. An edge that has heard the feed from nobody since its start answers 503 to changes and receipts, since the end may have
come after its last save.

**Options.** Refusing writes whenever the edge is not current would stop receipts while the origins are down
([shared-outages](../shared-outages.md)).

**Tests.** `saved_feed.keeps_a_matchs_end_and_sponsors_though_it_has_no_seals`, `stale_copies.a_closed_match_cannot_be_joined`
and `stale_copies.an_edge_with_only_its_disk_confirms_nothing_and_refuses_nothing_for_good`.
