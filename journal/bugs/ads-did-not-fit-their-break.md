# Ads did not fit the break that they added up to

**Found by** the model that tested bills.

**How it showed.** With segments of 1.92 s, a break of 30 s had no room for an ad of 30 s, or for three of 10 s.

**Cause.** Each ad was rounded up to slots of 0.96 s, and the break to the nearest.

**Fix.** A break has at least the slots of the fullest set of ads whose whole seconds add up to it. Those seconds follow from the slots, so nothing new is stored. Rounding each ad to the nearest slot was weighed, but it cuts 0.4 s off an ad of 10 s, and two of 15 s still would not fit.

**Test.** `breaks.hold_the_ads_that_add_up_to_them_whatever_the_length_of_a_slot`.
