# An erased session was reported under the wrong language

**Found by** a tester's checker of the record, which a model wrote, in one session of some 1,400.

**How it showed.** The session's edge was killed half a second after the join. Its one impression was listed under the match's first language.

**Cause.** Only a request for a segment told the replicas who was watching, and that edge died before its next round. The receipt was then posted to another edge, which stored the impression with no profile.
An erasure later stored its blank, in which the language is 0. The erasure only made the fault visible: with none, the impression had no member, country or language at all.

**Fix.** A posted receipt carries the profile too, from the session's URL, whether it rides in a round or is written alone. So a session with an impression has a profile. That of an ended session carries none, or its URL could bring back a member who has been erased.
An answer gives no language for a blank that has no counts.

**A wrong guess.** At first this seemed to need a new stored field for an unknown language. That would have said "unknown" where the language can be known, and replicas of 0.6.0 would have dropped the field.

**Cost.** About 20 bytes in each receipt that is written alone or passed to the shard's home. No format changed. A home of 0.6.0 ignores the profile that is passed to it.

**Tests.** `Accounts.APostedReceiptSaysWhoWatched…` and `ImpressionRoutes.ASessionThatWasErasedBefore…`. Both failed before.
