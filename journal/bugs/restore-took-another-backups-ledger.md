# A restore took a ledger that was no part of its backup

**Found by** an operator tester, a model.

**How it showed.** One backup was copied over a later one, which had an edge more. Every `restore` exited with 0. That edge then had shards that the restored map
knew nothing of. It stayed unhealthy, and a match's totals got 503.

**Cause.** `restore` checked each file that the manifest lists, and then used any ledger that it found.

**Fix.** It refuses a folder with a ledger that the manifest lacks. Segments need no such check, since each is named by its checksum.

**Test.** `backup_folder.a_ledger_that_the_manifest_lacks_is_refused`.
