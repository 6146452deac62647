# A black frame made twins of two sources

**Found by** a model, with two real `ingest`s whose different sources both began with black.

**How it showed.** The live encoder stalled for 2.6 s after the black had ended. Viewers got the other source's picture, with no discontinuity.

**Cause.** Two ffmpegs start at the same timestamp, so their black frames had the same names. One name in common, anywhere in the kept segments, made [twins](../twins.md).

**Fix.** A name in common counts only until both encoders have brought a later stretch under different names. They are then ordinary backups, until they share a name again.
So a picture that one feed damaged parts true twins for one segment. Not naming flat pictures was weighed on paper, but two sources can share bars or a slate too.

**A wrong guess.** Any later stretch that both had brought was first taken for a difference. After a silence of the source, true twins bring the same frame over 30 s apart, and an existing test failed.

**What that left.** If the live encoder stalled while both sources still showed black, the other took over and stayed live.

| Option | Why not, or why |
|---|---|
| Name no still picture | True twins would part during a long slate at half-time. |
| Hash the sound too | Both can be silent, and AAC need not decode to the same samples twice. |
| **A name also covers the picture before the latest motion** | Chosen. There is no name until the picture has moved. True twins keep their names through a slate, and two sources that cut to the same slate get different ones. |

Motion is a change of 48 levels in one sample of 2,000, so that coding noise is none. Two sources that play the same moving leader with the same timestamps are still twins while it lasts. Nothing could tell them apart.

**Test.** `Twins.AreNotEncodersOfTwoSourcesThatBeganWithBlack`.
