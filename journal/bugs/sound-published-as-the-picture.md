# Sound that came two segments before its picture was published as the video

**Found by** the ingest tester, a model.

**How it showed.** With a key frame every 6 s, segments 0 to 2 of the video track were sound alone. Own times cannot
go back, so the first picture was dated 3.8 s ahead, and a goal showed early.

**Cause.** ffmpeg cuts sound every 2 s, and sends the picture's init only with its first segment. Until then the
origin took the match for one of sound alone.

**Fix.** A run without video waits 9 s before its first seal, which is the longest segment and the time that an upload
may be overtaken by. A match of sound alone starts that much later, unless its playlist has ended.

**Tests.** `Ladder.SoundWaitsForAPictureWithLongSegments`.
