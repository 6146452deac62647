# A lifted blackout garbled the rest of a segment

**Found by** the independent check, with viewers of parts who keep changing edge.

**How it showed.** One edge sent a segment's first part as a slate, the rule was lifted, and another edge sent the match's next part, which has no key frame. The picture was garbled for up to 1.6 s, and an ad could earn a receipt.

**Cause.** Only the edge that sent the slate knew of it.

**Fix.** Each edge remembers lifted rules for 30 s. If one barred the viewer while the segment could be had, and this edge did not send the previous part, it sends a slate. So a viewer who had the match's first part from
another edge sees that picture held to the end of the segment. Asking the replicas would be exact, but a part cannot wait for that.

**Test.** `lifted_rules_test.cpp`, which also has the held picture as an expected failure. The check's 12 findings went. Its judge had to learn that such a segment may hold its picture.
