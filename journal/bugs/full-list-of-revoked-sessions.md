# The map listed only 5,000 revoked sessions

**Found by** the model that wrote the list.

**How it showed.** By reading: an edge that could not reach a session's replicas learned of no further ones from the map.

**Cause.** The list had a fixed size, to keep the map small.

**Fix.** Further sessions go in the list of members' revocations, which moves into pages. They stay there for good, at about 100 bytes of each node's memory.

**Test.** `Revocations.SessionsBeyondAFullListAreListedToo`.
