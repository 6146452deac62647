# ffmpeg repeated video in DASH when an encoder added a track

**Found by** the tester of listings, a model. A match of 600 frames gave 1,851, with timestamps that went back. 0.6.0 had it too.

**Cause.** If a reload has another number of tracks, FFmpeg returns without putting its own state back, and reads on from the new manifest's. Other players name their first offer in the manifest's `Location`, which FFmpeg ignores.
So it was given every track that the match had had, which helped only when a track went.

**Fix.** Its first manifest sets a cookie with the tracks and the language that it has. Each reload has just those, even one that has nothing to play, and even after the match has ended.

**Test.** `test_ffmpeg_plays_each_frame_once_while_tracks_come_and_go`, in `listings.Windows`. Without the fix it got 459 frames of 80.
