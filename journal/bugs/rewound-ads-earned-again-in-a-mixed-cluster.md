# During an upgrade, a viewer who went back got another ad, which earned

**Found by** the independent check, which a model wrote, in an [upgrade](../upgrades-to-0.7.0.md) from 0.6.0 of a match with an ad server. It showed for two viewers, in one run of three.

**How it showed.** Each had watched a break, and acknowledged its ads. Later they fetched those segments again, at an edge that had just been upgraded, while another edge still ran 0.6.0. They got a different ad, with receipts. The totals then lacked six confirmed events of that ad, and had two of another.

**Cause.** A session's record holds one decision. An edge of 0.6.0 had replaced it with the next break's, under a date, which is lower than any ballot. The new edge made its promise for the old break, saw no higher ballot, and wrote the house ads over that decision. They then stood, so their receipts took the place of the true ones, and the next break lost its ads too.

**Fix.** A proposer stops when its promise finds a decision for a later break, whatever the ballot. The house ads then stand in and earn nothing, as on any rewind to a forgotten pod.

**Test.** `ad_failover.a_viewer_who_goes_back_leaves_the_last_releases_decision_for_the_next_break_alone` stores the record as 0.6.0 does.

The upgrade was then run again with the same seed. No ad changed, the totals were right, and the closing readings were complete. The judge found 15 receipts for the rest of an ad that was never begun. That is [by design](../../docs/ads.md#counting) while an edge of 0.6.0 remains, since it does not say what it has sent.
