# A commentary had gaps until a restarted encoder's sound came

**Found by** a tester, a model, who dropped 15% of ffmpeg's uploads while restarting it. When a new run's first segment of sound was lost,
the AAC track had `EXT-X-GAP` for two to four segments, where the manual promises silence. Players stall or skip at a gap. It showed in three plays of three.

**Cause.** Silence was made for the init of the run that supplies the track. Until a segment of the new encoder's sound arrives, no run does.

**Fix.** Such a track gets silence for the init of its last segment, unless that was another track's. That comes after borrowing any ordinary commentary in the same codec,
since a backup that lacks one commentary for good should give its listeners another.

**Options.** Keeping each track's init in the stored state would also cover a backup with no sound at all, for as long as it plays. It was not tried.
It would make the head that every seal writes larger, and would hide from `status` that the track is empty. So silence lasts while the old run is remembered.
[Edges make the silence](tracks-of-part-of-a-match.md) after that, and for segments in parts.

**A wrong guess.** The first simulation restarted with the very same streams, and its sound had not come back by the end. With other bytes, as a real
restart has, it does. We take the first to be repeats of stored segments being dropped, but did not trace it.

**Test.** `Ladder.ACommentaryIsSilentUntilARestartedEncodersSoundComes`. Its first form failed at the first segment after the restart without the fix.
