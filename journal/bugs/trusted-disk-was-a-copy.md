# `recover trust-disk` on a restored disk lost confirmed writes, and nothing said so

**Found by** the model that listed the known bugs, from the manual's own warning.

**How it showed.** On real processes, one origin machine was down while another was copied and a match was confirmed. After a power loss the copy came back, the third machine stayed away, and both disks were trusted. No origin listed the match.

**Cause.** The command took the operator's word, and nothing outside the members knew how far their logs had gone.

**Fix.** Edges and origins are [witnesses](../witnesses.md). The member refuses if one has seen its log go further. If none in reach has, any that returns later reports the loss.

**What remains.** A disk that no witness in reach can expose is still trusted, and one number can then get two segments. `etcd_recovery.a_restored_disk_that_only_the_absent_machine_could_expose…` expects that failure, and requires the report.

**Test.** `etcd_recovery.a_restored_disk_is_not_trusted_if_an_edge_has_seen_its_log_go_further`.
