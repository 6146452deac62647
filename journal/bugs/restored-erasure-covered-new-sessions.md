# After a restore, an erased member's new sessions named nobody

**Found by** the model that tested drills.

**How it showed.** A member was erased after a backup, and 9,000 others were revoked. She joined the restored cluster, and `touchline viewer` could not find her.

**Cause.** An erasure covers the sessions that joined before its epoch. Pages of revocations never change, so they came back with the lost store's epochs, which lay in the restored store's future.

**Fix.** The map's epoch skips forward to the newest in any page. Nobody joins until the pages are back.

**Test.** `later_erasures.one_that_comes_back_in_a_page_spares_the_members_new_sessions`.
