# One silent tracker held up everyone else's beacons

**Found by** the model that tested bills. A minute after a break, a healthy server still lacked 3,900 of its 7,200 beacons.

**Cause.** All hosts shared one queue and 64 places, and a silent host held each place for 5 s.

**Fix.** Each host has its own queue and places. When too many wait, the longest queue loses one. Requests for decisions have 1,024 places, up from 128.

**Test.** `AdClient.ASilentTrackerHoldsUpNoOtherAndLosesOnlyItsOwnBeacons`.
