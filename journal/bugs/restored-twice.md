# After a second restore of one backup, another match's URL played and its receipt was billed

**Found by** a tester who followed up leads, a model. It had been argued before, and never shown.

**How it showed.** A backup was restored twice on empty disks, as in a drill and then the real thing. A session of a friendly, from after the
first, played the final after the second. Its receipt was billed to a sponsor that it had never seen.

**Cause.** Hosts are restored one by one, so the store's id comes from the backup and `--attempt` alone. Both restores had the same signing key and gave out the same match id.

**Fix.** The origin that loads a backup into etcd draws a `restore_id` and puts it in the map, and session keys are bound to it. An edge
that has no map yet already answers 503 to a token that it cannot verify.

**Options.** A random number in each match would need a new token format, which older edges refuse during an upgrade. A random store id
would need the edges' restored files to be relabelled once it was known.

**Test.** `backups.a_session_of_one_restore_is_refused_after_another_on_empty_disks`.
