# Revoked viewers were served by a cut-off edge, and through requests that were already held

**Found by** the leads tester and the record tester, both models.

**How it showed.** An edge that heard the origins but no other edge gave plain video to revoked sessions for as long as the cut lasted.
And with no fault, a revoked member got three segments that it had already asked for, up to 11 s later.

**Cause.** A session's end was known only to its replicas, and an edge that cannot ask them serves plain video. The list of revoked
members was read only as a request arrived.

**Fix.** The node that revokes a session also has the origins list it in the map, which travels with the video. The entry goes when the
match is final. Both lists are read again just before a segment is sent.

**Options.** Refusing every session whose replicas are silent would take plain video from all who are not revoked. Writing the map before
confirming would stop revocations while the origins are down, when there is no new video to keep from anyone. So a node that dies within
about a second of confirming leaves the revocation with the replicas alone.

**Sessions that an erasure ends** are now listed in the same way.

**Those that the member limit ends** cannot be listed: any member could then have the map rewritten twice a second, and fill its 5,000 places.
Instead an edge whose leases have lapsed asks the silent replicas by way of an origin, each round. One replica's word that a session has ended is enough, and the
edge remembers it until the shard answers again. A tester, a model, saw that take 7.5 s. Renewing leases that way would have kept
viewers at an edge that can confirm none of their receipts. If no origin reaches the replicas either, nothing can tell an ended session from another, and both get plain video.

**Tests.** `MemberLimit.AnEdgeThatHearsOnlyTheOriginsLearnsThatASessionHasEnded`, `Accounts.AnErasedMembersSessionsSoonLeaveEveryDisk`, `Accounts.ARevokedSessionReachesEveryMapUntilItsMatchIsFinal` and `SignIn.ARequestThatIsHeldWhenItsMemberIsRevokedIsRefused`.
