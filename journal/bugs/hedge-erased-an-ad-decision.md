# A hedge erased an ad decision, and a failover then changed the ad

**Found by** the model that checked clients' histories. A hedge reached a second edge just as the ad server answered the first. After a failover in the break, 4 to 6 viewers of 100 changed ad half way, and the second ad was billed completions with no start.

**Cause.** A claim was a read and then a blind write under a later date. The second edge read no decision, and wrote that over the one which had been stored in between.

**Fix.** The read is now a promise, as in Paxos: see [the new ad decisions](../ad-decisions.md).

**Test.** `ad_failover.a_session_has_one_pod_through_hedges_kills_and_new_plans`.
