# A twin's short last segment cost the rest of that segment

**Found by** a model, which sent SIGTERM to the live one of two real `ingest`s. Viewers lost 45 frames, where SIGKILL lost none.

**Cause.** A stopping `ingest` sends what it has. The origins sealed that short segment, and the [twin's](../twins.md) whole one could be joined only at its start, so it was dropped.
A simulation showed the same loss when the one that stood by was stopped: its short segment came first, and took over.

| Option | Why not, or why |
|---|---|
| `ingest` drops its last segment | A lone one must publish all that it has, and it cannot tell that it has a twin. |
| A header marks the last segment | Other encoders would not send it. |
| **The origins wait for the longer copy** | Chosen. A segment that is shorter than most of its run's waits until the twin's copy comes, its own encoder goes on, or the twin falls silent. |

A short segment after a jump waits too, if the twin runs behind, but only until its own encoder's next.
In parts, a finished short upload from the one that stands by waits while the live encoder lives.

**Result.** With real processes and whole segments, three SIGTERMs in turn lost none of 2,350 frames.

**In parts,** the live encoder's short last part was still published as it came. The twin has a key frame only at each part's start, so up to 8 frames were lost. Reading on to the part's end after
a signal would not have covered a source that hangs up. So a part now waits by the same rule, if a segment of such parts would be short. Three real SIGTERMs then lost none of 2,390 frames.

**Tests.** `Twins.LoseNothingToTheShortLastSegmentOfEither` (seeded), `Twins.GiveAShortLastSegmentIfTheOtherBringsNoMore` and `TwinsInParts.LoseNothingWhenTheOneThatStandsByEndsItsUploadEarly`.
`TwinsInParts.LoseNothingWhenTheLiveOneEndsInTheMiddleOfAPart` tries each part.
