# With an ad server, one lost site took down the rest

**Found by** the model that tested bills. Five sites had 1,000 viewers each, on links of 250 Mbit/s that were 5% used, and VAST answers of 31 KB. After one site was killed, 44% of segments were late, by up to 78 s.

**Cause.** A decision held its beacons' URLs. Each arriving viewer's edge read it from five replicas, wrote it back, and had it echoed, all on the leases' connection. A call that timed out was repeated after 100 ms, without end. Repair also resent the decisions with every bucket that differed.

**Fix.** In [the new ad decisions](../ad-decisions.md), the record holds only the creatives. Beacons are stored apart, within a budget of bytes, and only a viewer's own request repeats a call.

**Test.** `ad_failover.its_bytes_do_not_depend_on_the_servers_answer`.
