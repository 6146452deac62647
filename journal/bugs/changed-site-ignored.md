# A changed `site` was ignored in silence, so one site's fault took most of a shard

**Found by** an operator tester, a model.

**How it showed.** A machine was drained, given another site in the settings and put back, and every command exited 0. When that site
lost power, totals got 503 and 14 to 16 of 24 sessions could not be read.

**Cause.** A roster was compared with the map by names alone, and shards were still spread by the old site.

**Fix.** `add` refuses a roster that changes a node's site or role, and an origin logs it at its start. The message says to remove the machine and add it under a new name.

**Options.** Following the change would move the homes of that machine's shards between sites, and with them the plan of every shard in both.

**Test.** `keeping_the_map.a_machine_cannot_change_its_site`.
