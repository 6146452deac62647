# An encoder that was cut off while live could not take over in mid-segment

**Found by** the tester operator5, a model, with two real `ingest --parts 5`.

**How it showed.** The live encoder lost its link, and its [twin](../twins.md) took over. Ten seconds later the twin was killed in mid-segment, and the link came back. Viewers lost 20 to 40 frames that the first encoder had.

**Cause.** An encoder learnt that it stands by only from a 409. One that heard nothing went on as the live one, with no key frames in its later parts, so the origins had to drop the whole segment.

**Fix.** An encoder also starts its parts with key frames once a finished upload has had no answer for a segment's time. The next answer says whether it is still live.

**Cost.** An encoder that has no twin makes those key frames too. So after an outage of the origins, its backlog has a somewhat worse picture at the same rate.

**What is left.** The segments that it begins in the first 4 s of the cut can still lack them. The tester of this fix, a model, lost 40 frames by killing the twin 2.7 s after the cut, and none at 4.7 s. No test shows that.

**Test.** `Uploader.StandsByWhileNoOriginAnswersSinceATwinMayHaveTakenOver`.
