# ffplay played the first commentary, whatever the viewer chose

**Found by** a model tester. The master was right, but ffprobe called both commentaries the default.

**Cause.** libavformat also takes an enabled track in an init for a default, and each commentary is the one enabled track of its init.

**Fix.** FFmpeg's master asks for the other commentaries with `alternative=1`, and their inits then have that flag cleared. Listing only
the viewer's commentary would have been simpler, but would break `-map 0:a:1` for those who record every language.

**Test.** `test_hls_in_one_folder` in `tests/encoder/test_tracks.py`.
