# One squeezed site holds back joins at sites that have room

This is open, and it came with [admission by arithmetic](../known-capacity.md). An earlier release had the same symptom from another cause, and 0.5.0 does not have it.

Three sites have no stated link rates. The first one's link shrinks under its 300 viewers, and 40 more join there. In two runs of two, 4 were told that no site has room.
A join sent straight to either other site succeeded. 0.5.0 refused none in one run.

The other sites had about 118 viewers each and a delay under 30 ms, but a limit of about 198, with a capacity of 6,667. That is near what `link_budget::corrected_limit` allows
an edge that has measured nothing while others are full. The rule is meant for edges that share a bottleneck, and these do not. That it is the cause has not been tested, and there is no simulated case yet.
