# A member who had been let back in got 403 just after a restore

**Found by** a checker, a model.

**How it showed.** While a restored cluster started, that member's joins got a few 403s among the 503s. A player takes 403 as final.

**Cause.** A node reads its [pages of revocations](../revocation-pages.md) from disk before it has a map. The page had the revocation, and only the map had the later entry.

**Fix.** A node with no map calls nobody revoked. It answers 503 to joins and sessions anyway.

**Test.** `Revocations.ANodeWithNoMapRefusesNobodyByItsPagesAlone`.
