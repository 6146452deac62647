# Sound that started over 1.5 s from its picture was dropped for the whole match

**Found by** the ingest tester, a model.

**How it showed.** ffmpeg with `-c copy` joined a live feed 1.9 s before a key frame. Viewers were offered no sound at
all, and `status` said `live`. A commentary that started 3 s late was lost in the same way.

**Cause.** ffmpeg counts each track's `tfdt` from 0, and records a late start only as an empty edit in its init.
Nothing read that, so the track was out of step for good, and was taken for a backup's.

**Fix.** The origin takes an empty edit of over 200 ms out of the init, and adds it to that track's times. It also
adds it to the `tfdt` and `sidx` of the segments that it seals, because browsers ignore the edit. That costs a second
stored copy of each such segment.

**Options.** Admitting the track by the master playlist alone would have played it 1.9 s out of sync. Shifting every
edit would copy nearly every stream, since B-frames and AAC's priming leave one of some tens of milliseconds.

**Tests.** `Ladder.APictureThatStartsLateKeepsItsSoundAndItsPlaceBesideIt`.
