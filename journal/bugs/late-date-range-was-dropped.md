# `ingest` dropped a date range that was slightly early or late

**Found by** the model that tested connectors.

**How it showed.** A live source's break was lost if its tag came one update late, or was dated 1 ms before its segment.

**Cause.** A cue went with the segment in which it fell, and that one had been taken already.

**Fix.** A cue that is new in a poll goes with the next segment that is taken.

**Test.** `PlaylistFollower.GivesTheNextSegmentACueThatWasListedTooLateForItsOwn`.
