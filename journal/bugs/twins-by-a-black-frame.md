# A black frame made twins of two sources

**Found by** a model, with two real `ingest`s whose different sources both began with black.

**How it showed.** The live encoder stalled for 2.6 s after the black had ended. Viewers got the other source's picture, with no discontinuity.

**Cause.** Two ffmpegs start at the same timestamp, so their black frames had the same names. One name in common, anywhere in the kept segments, made [twins](../twins.md).

**Fix.** A name in common counts only until both encoders have brought a later stretch under different names. They are then ordinary backups, until they share a name again.
So a picture that one feed damaged parts true twins for one segment. Not naming flat pictures was weighed on paper, but two sources can share bars or a slate too.

**A wrong guess.** Any later stretch that both had brought was first taken for a difference. After a silence of the source, true twins bring the same frame over 30 s apart, and an existing test failed.

**What is left.** If the live encoder stalls while the two sources still show the same picture, nothing tells them apart, and the other takes over.

**Test.** `Twins.AreNotEncodersOfTwoSourcesThatBeganWithBlack`.
