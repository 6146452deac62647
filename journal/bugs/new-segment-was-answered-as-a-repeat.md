# A new segment was answered as a repeat

**Found by** `etcd_recovery.two_untouched_disks_go_on…`, which failed now and then, while a developer, a model, looked for the cause of [a failed CI run](a-starved-feed-failed-the-modules-test.md).

**How it showed.** A segment's first upload got 200, and not 201, just as etcd came back. On busy cores the test failed in 14 of 144 runs. It had earlier been eased to take either status, and
[was then made strict again](../independent-check.md), after the last CI run that passed. So it is the likeliest cause of that failure, though the log is gone.

**Cause.** An origin that loses etcd's answer knows its own write by the signature in the seal. A poll can bring the video head before that seal. The request then found no seal, and took the segment for someone else's.
It also left out the log lines and counts that go with a new segment, such as a discontinuity.

**Fix.** It waits for the seal, as a conflict already did. Other requests keep their signature in the head itself. That test then passed 144 of 144 runs on the same busy cores.

**Cost.** A repeat at an origin that is catching up waits for one more read.

**Test.** `LostAnswers.ANewSegmentGets201ThoughItsHeadIsHeardOfBeforeItsSeal`.
