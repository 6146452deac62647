# A twin that came back held up the live encoder's video

**Found by** a developer, a model, while [tracing takeovers](twins-took-over-late-between-regions.md) at 150 ms. Some 20 s after a lost region and its encoder had been started again, a viewer waited 3.9, 4.4 and 7.6 s between segments.

**Cause.** Every upload changes the match's head by a compare-and-set. An origin that has just won one has the newest head, so it also wins the next, and the live encoder's seal at another origin loses for as long as that goes on. Two things made such a chain of writes.

1. A new encoder's first segments came to an origin before their inits had. Their bytes were then stored one after another, so each of the 16 tracks took a write of its own, for 5 s in all.
2. A twin with a backlog paid two writes or more for each segment that viewers had already had, at up to three origins.

**Fix.** Bytes are stored as they arrive, whether or not their init has come. A twin's spent segment is refused with no write if its encoder has already made the next, and was heard within the last segment.
One is still written for every 10 s of video, since a run would not know its own segments after a much longer hole.

**Result.** In simulation, a twin worked off a backlog of 26 s in 1.2 to 3.9 s. It had taken 5.3 to 28 s.

**What remains.** Nothing makes origins take turns at the head. The chains that are known are short now.

**Tests.** `FarTwins.FirstSegmentsThatWaitBehindTheirInitsShareTheirWrites` and `FarBacklog.OfATwinIsSoonWorkedOffAndItCanThenTakeOver`.
