# Restoring again with the operator's list still named nobody

The model that tested screens restored on empty disks, started the cluster, and then restored again with `--revocations`, as the command advises. No restored session named its member.

The first attempt left its erasure of everybody in the disks' lists. Those were merged with the operator's, so the whole looked like a list that had begun after the loss.

The two are now judged apart, and either can lift the erasure. The test is `later_erasures.the_operators_list_mends_an_attempt_that_had_none`.
