# Segments that were never sent counted as had

**Found by** the model that tested the third fix for [an ad's tail](tail-of-an-ad-was-counted.md).

**How it showed.** A viewer got an ad's first segment, sent `HEAD` for the next eight, and got the last. The ad completed. Requests that were answered 204 had the same effect.

**Cause.** A segment joined the viewer's set when it was asked for.

**Fix.** It joins when its picture is sent. Until then it counts only while its request is held.

**Tests.** `past_break.a_head_request_is_no_segment` and `ad_failover.a_segment_that_had_not_come_when_it_was_asked_for_has_not_been_had`.
