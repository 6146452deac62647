# A confirmed revocation never reached the map if its node died

**Found by** the model that tested at full size.

**How it showed.** The origin that confirmed eight revocations was killed at once. 20 s later, an edge that was cut off from the replicas served five of those sessions.

**Cause.** The answer came once the replicas had the end. The entry for the map was still only in that node's memory.

**Fix.** A revocation or an erasure is confirmed only once the map lists its sessions. That costs up to half a second at an origin, and about two at an edge, so `revoke --session` asks all open matches at once.

**Test.** `Accounts.AConfirmedRevocationIsInTheMapThoughItsNodeDiesAtOnce`.
