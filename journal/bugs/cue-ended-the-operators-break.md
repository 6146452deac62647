# A source's return ended the operator's break

**Found by** the model that tested connectors.

**How it showed.** A break of 16 s that was started by hand ended after 6 s, in mid-ad.

**Cause.** An early return ended whichever break was running.

**Fix.** Cues are [kept by event](../scte-35-cues.md#telling-breaks-apart), and a return ends only the break that its event began. An event that outlasts the operator's break now gets the rest of its time.

**Test.** `cues.a_break_that_was_started_by_hand_takes_the_place_of_the_cued_one`.
