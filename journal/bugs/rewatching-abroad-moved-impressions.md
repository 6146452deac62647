# Watching again from another country moved confirmed impressions

**Found by** the model that followed up other testers' leads. Totals of 45 for one sponsor became 45 for another.

**Cause.** A package's sponsor can depend on the country, so one segment had two receipts of one version. The tie went by the sponsors' places in the catalogue.

**Fix.** Such a receipt is dated, in bits of its version that were unused, and the earlier date counts. The date is when the viewer's unbroken stay in that country began at that edge, so runs still join.

| Option | Why not |
|---|---|
| Let a replica ignore a receipt for a segment that it holds | A replica that missed the first receipt would take the second, and repair would spread it. |
| Rank the country of the join first | It moves impressions when the first showing was abroad. |
| Date each receipt by its own second | Every segment would be a run. |

**Cost.** Each run of a package that has `countries` is 7 bytes longer.

**Wrong at first.** Replicas of 0.6.0 order a dated version after every undated one. The model that tested the new ad decisions saw 144 impressions move to another sponsor during a rolling upgrade. Receipts are now dated only once every node has been upgraded.

**Test.** `country_stay.*`.
