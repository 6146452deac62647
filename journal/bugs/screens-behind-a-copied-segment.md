# Open: screens that play behind a segment that they copied are held late, or not at all

The model that tested screens had twelve screens share a session. When they watched live for 4 s and then went back, they were held after 48 s. When the session also took a live segment three times every 6 s,
they were not held in 70 s. Release 0.6.0 held them after about 18 s.

To spare one viewer who keeps stepping back, `copy_counter` requires the newest copied segment to move on. Play behind that segment counts as no progress.

No fix was built. By reading, counting progress from wherever the copies go on would again hold the viewer who steps back, since each refill of a buffer runs forward too.

The test `screens.known_issue_screens_that_play_behind_a_segment_that_they_copied_are_not_found` is expected to fail.
