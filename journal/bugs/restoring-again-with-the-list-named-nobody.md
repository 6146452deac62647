# Restoring again with the operator's list still named nobody

The model that tested screens restored on empty disks, started the cluster, and then restored again with `--revocations`, as the command advises. No restored session named its member.

The first attempt left its erasure of everybody in the disks' lists. Those were merged with the operator's, so the whole looked like a list that had begun after the loss.

The two are now judged apart, and either can lift the erasure. [One rule has since replaced this mend](earlier-drill-undid-an-erasure.md). The test is `later_erasures.no_earlier_restore_on_a_host_changes_what_the_next_one_finds`.
