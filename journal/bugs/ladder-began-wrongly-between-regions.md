# A ladder's first segments were lost or mixed up between regions

**Found by** the model that tested regions.

**How it showed.** With no fault, a rehearsal's viewers got 404 for segment 0 when the origins were 80 ms or more apart. At 150 ms they also got one track in place of another.

**Cause.** The rehearsal sent its first files one at a time, and at that distance each took long enough to be copied to a second origin.
Such a copy of one track's first segment was followed by the next track's init, and the two were taken for a restart with the same bytes. The origins also sealed segment 0 while tracks were still starting.
I first blamed the number of writes, as the tester had, but the rehearsal still failed once [tracks shared them](../one-write-for-a-ladder.md).

**Fix.** The same bytes count as a restart only with the same init. The first seal waits while new tracks keep starting. That made the unchanged rehearsal pass. It now also sends its files in groups, and says that it sends in order, as `ingest` does.

**Test.** `Ladder.ARepeatOfOneTracksFirstSegmentIsNotTakenForTheNextTracks`, `Ladder.TheFirstSealWaitsWhileTracksKeepStarting` and `FarLadder.CatchesUpAfterAStartThatGoesFileByFile`.
