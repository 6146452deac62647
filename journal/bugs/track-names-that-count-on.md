# With 11 or more tracks, viewers got another language's commentary

**Found by** the ingest tester, a model.

**How it showed.** Under ffmpeg's own file names, tracks 1 and 10 changed places in 3 of 14 segments. With 12 tracks,
track 11 carried another language from segment 10 on.

**Cause.** ffmpeg puts the track's number straight before the segment's. The origin took `stream_12` to `stream_103`
for a step from 2 to 03, so two runs expected both files, and size chose between them. `stream_110` is both segment 0
of track 11 and segment 10 of track 1, and the first playlist's word for it never expired.

**Fix.** A number that grows in length may not start with a zero. A segment whose name fits two tracks waits for a
playlist. What a playlist said of a name is forgotten once the name has left that playlist.

**Options.** Comparing whole runs of digits would miss the true step from `stream_19` to `stream_110`, and still
accept `stream_109` to `stream_110`.

**Tests.** `ManyTracks.AreNotMixedUpByTheirNames`, with 12 and 16 tracks.
