# A moment showed a sponsor outside its countries

**Found by** the model that checked clients' histories. A viewer in the US was shown a sponsor that was limited to GB, in 5 of 8 segments, and it was billed.

**Cause.** A moment took its sponsor's cap, but not its countries.

**Fix.** The origins give a moment its sponsor's countries as they plan turns, unless it has its own. So packages that are already stored are mended too.

**Test.** `packages.a_moment_keeps_to_its_sponsors_countries`.
