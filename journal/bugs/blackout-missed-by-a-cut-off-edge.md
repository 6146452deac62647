# An edge that had missed a blackout sent old video

The independent check cut a site off, barred a country, and healed the cut. Once in four tries, a barred viewer then got a real I-frame, 6 s after the rule. Segments rightly got 503, so the I-frame route looked to be at fault.

That guess was wrong. No route asked how old the edge's copy of the rule was. A cut-off edge refused viewers only because it could not reach their sessions' replicas, and those can answer before the feed is back.
Healing a simulated cut never showed it, in 48 seeds. Dropping every channel but the sessions' showed it at once, for whole segments too (`tests/end_to_end/blackout_test.cpp`).

Every route to video now refuses while the edge is cut off and its copy is older than a lease. Refusing whenever the feed is not current would be simpler. But it would stop old video in every outage of the origins, when no rule can be made,
and would make a native player skip a segment in a cut of one second.
