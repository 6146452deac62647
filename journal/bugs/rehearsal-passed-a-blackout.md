# A rehearsal passed although nobody got video for 37 s

**Found by** the install tester, a model.

**How it showed.** `rehearse` exited 0 with nothing late in three ways: after two faults of origins had overlapped, under
`slow` on all origins, and when video never came back after an outage of 2 s.

**Cause.** Whether the origins were lost was decided once, as a fault began, and held until that fault ended. Slow origins
counted as down. A wait that touched an outage at any point was excused whole.

**Fix.** The checker works out the outages from all faults in force, and takes them, with the 15 s after each, out of a
wait (`match_facts::judged_ms`). The rest is judged as usual. That holds for video, commentaries, playlists and the age of
the totals. `conditions` says for how long delay was not judged.

**A wrong first try.** It counted a fault's nodes as origins. Each origin's etcd member is a node too, so one dead machine
passed for a majority. The unit tests passed, and the tester's script did not.

**What remains.** A fault that is applied from outside may be 15 s off its time, so its outage is taken
to be that much longer at both ends.

**Tests.** `ResponseChecker.ExcusesDelayOnlyWhileMostOriginsAreDownOrRecovering` and
`ResponseChecker.CatchesVideoThatNeverComesBackAfterAnOutageOfTheOrigins`.
