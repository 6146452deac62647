# Commentaries changed places when a live source came back on other PIDs

**Found by** the ingest tester, a model.

**How it showed.** A feed with two untagged commentaries was switched to a spare encoder. From then on the English
track was Spanish, with nothing in any log.

**Cause.** A new stream took the first stopped track with an equal tag, so untagged ones were handed out in the order
of their first packets. Tags that differed only in spelling, or in being there, got no track at all.

**Fix.** Streams that are new in a programme map take the tracks that have left it: by language where both have one,
and otherwise in the map's order.

**Tests.** `test_commentaries_on_other_pids_keep_the_order_of_the_programme_map`, in `tests/encoder/test_sources.py`.
