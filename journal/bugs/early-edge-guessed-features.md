# An edge that was upgraded before its origins guessed their release

**Found by** the model that tested the floor of features and the lasting decisions.

**How it showed.** Among nodes of 0.5.0 it issued URLs that they refused. Among nodes of 0.6.0 it recorded no session's member.

**Cause.** Neither release stores a floor, and the edge had stopped reading the announcement that tells them apart.

**Fix.** While the map has no floor, it goes by that announcement, or by 3 s of feed with none.

**Test.** `FeatureFloor.AnEdgeGoesByTheWordOfOriginsThatStoreNone`.
