# mpv in live DASH freezes for about 10 s when its viewer changes the commentary

**Open.**

**Found by** a tester of the players, a model. In the next 20 s mpv showed 6 frames of 200, and it never showed four or five segments. 0.6.0 does it too, and HLS does not.

**What was tried.** The guess was that the new track starts where mpv has read to, and not where it plays. Starting it up to eight segments earlier changed nothing: mpv showed 8 frames.

**Cause,** by mpv's own log. It seeks to refill a new track, and FFmpeg's DASH reader refuses any seek in a live manifest. In the 4 s before the seek was reported as failed, FFmpeg fetched all of the new track up to the live edge and two more segments of the picture, and gave mpv none of it.
That fits FFmpeg's fallback, which reads on to a key frame and throws away what it passes. So the edge had served everything, and where the new track starts makes no difference.

An edge could send every track back when it sees one turned on. That was not built: it cannot tell mpv, which drops repeats after a seek, from ffplay, which would show them.
Plain files from ffmpeg's DASH muxer settled nothing, since mpv repeats their segments even with no change of track.

**Test.** `test_known_issue_mpv_shows_every_frame_through_a_change_of_commentary_in_dash`, in `tests/listings/test_listings.py`, is the expected failure. It showed 141 frames of 200, and all of them with no change.
