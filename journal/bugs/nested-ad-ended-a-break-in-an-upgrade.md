# During an upgrade, an ad within a `splice_insert` ended its break

**Found by** the model that tested the new cues beside release 0.6.0.

**Cause.** An origin of 0.6.0 reads the list of events as one, and protobuf merges them. A field that was 0 was left out, so the break took the ad's segmentation type, and then obeyed the ad's end.

**Fix.** Every field of an event is now stored, even if it is 0.

**Test.** `cues.an_ads_end_does_not_end_a_splice_insert_during_an_upgrade`.
