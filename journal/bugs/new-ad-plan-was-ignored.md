# A new ad plan was ignored, or stopped the beacons of a running break

**Found by** the model that tested bills, and the model that followed up other testers' leads. After a plan named another server, all 12 viewers still got the old server's ad, and it got none of its 72 beacons. A plan that was put during a break stopped 48 of 72.

**Cause.** A decision did not name its server, and beacons were checked against the present plan's hosts.

**Fix.** A change of server raises a revision, and a decision is for one break and one revision. A break keeps the revision and the hosts that it began with.

**Test.** `ad_plans.a_new_server_decides_the_next_break_and_a_later_plan_leaves_that_alone`.
