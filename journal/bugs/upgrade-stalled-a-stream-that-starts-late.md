# A rolling upgrade stalled a stream whose timestamps start late

**Found by** the model that tested ladders, before the change that caused it was released.

**How it showed.** ffmpeg sent picture and sound in one file, with timestamps from an hour, and sent its init again with each segment. While origins were upgraded from 0.6.0, viewers waited 4.0 to 5.1 s between segments.

**Cause.** A new origin [took the start out of the init](subtitles-late-by-the-first-timestamp.md), and an old one did not. One file so had two hashes, and the second held back a segment as a change of format would.

**Fix.** The start is taken out only once no node runs 0.6.0, and an init that the match has keeps its form. Always storing it as sent was rejected, since a player that obeys the edit would then miss the subtitles.
The cost is that a stream which began before the upgrade ended keeps 0.6.0's late subtitles, until its init changes.

**Test.** `Ladder.AnInitThatStartsLateKeepsItsHashThroughAnUpgrade`.
