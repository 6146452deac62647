# `touchline watch --output` saved a file that nothing could play

**Found by** the clients tester, a model.

**How it showed.** Started before the encoder, it exited 0 with a file that had no initialisation segment.

**Cause.** It fetched `init.mp4` once, at the join, and ignored any failure.

**Fix.** Before it saves a segment it reads that segment's init from the playlist, and saves that first if it is new. It tries every
URL, and fails if none answers.

**Test.** `Watch.SavesEachInitBeforeItsSegmentsThoughItJoinedBeforeTheFirst`.
