# Two origins that are wiped in a row can take pages of the archive with them

Open, and no fix is possible. **Found by** the model that listed the known bugs, from the manual's advice to wait between wipes.

**How it shows.** In a simulation, one origin is away while pages are archived, and the other two lose their disks before it has fetched them. Those pages are gone, and `touchline status` names the match.
If the third origin was running, two wipes in a row lose nothing, since every origin keeps every page.

**Why nothing can mend it.** The archive must go on while one origin of three is away, so a page can be on two disks only. Both are then emptied by something other than the product, which cannot refuse.
Keeping the page's segments in the live store until all three have it changes nothing, as that is on the same two disks. A bucket is a copy elsewhere.

**Tests.** `ArchiveFaults.KnownIssuePagesOutliveTwoWipesInARowThoughTheThirdOriginWasAway` is expected to fail, and requires the report. `ArchiveFaults.PagesOutliveTwoWipesInARowIfTheThirdOriginWasThere` passes.
