# With 6 s segments a backup's takeover lost 5 s of video

**Found by** the ingest tester, a model.

**How it showed.** Two encoders read one source, and the live one was killed. Frames that the backup had uploaded were
missing: 5.0 s, where at most 2.5 s are promised.

**Cause.** A backup's segments were dropped until the live encoder was a segment and half a second overdue. That is
2.5 s only for segments of 2 s.

**Fix.** A backup's segment that comes over 2.5 s after the live encoder's last is stored until the live one's next
comes. It still gets 409. With long segments the origins may thus store both encoders' video for a moment, and a
takeover may repeat up to 3.5 s of picture.

**It came back once,** on a busy host. That rule compared arrivals, so when the live encoder's last upload was itself 2.5 s late, the backup's next
segment seemed to have come with it. A simulation with that one upload 3 s late lost the same 5 s. The run's logs were not kept, so this is a cause that
fits, and not one that was seen. The two are now also compared at the pace of their last three segments. Two `ingest`s of one source
no longer use the rule, as they are [twins](../twins.md).

**Tests.** `Ladder.ATakeoverWithLongSegmentsLosesAtMostTwoAndAHalfSeconds`, and `Ladder.ATakeoverLosesNoMoreBecauseTheLiveEncodersLastSegmentWasLate`.
