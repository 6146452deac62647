# After a blackout was lifted in a break, a viewer got the match and then ads again

**Found by** a tester's checker of the record, which a model wrote. It showed 14 times in one run of 240 s.

**Cause.** An edge took a slate for the match, and a viewer who has had the match for a part of an ad keeps it until the next ad.

**Fix.** After a slate the viewer gets the rest of the ad, as one who joins does. It earns nothing.

**Test.** `slates.the_rest_of_an_ad_follows_a_lifted_blackout_and_earns_nothing`.
