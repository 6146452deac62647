# A logo that took over 500 ms to upload was always refused

**Found by** the origins tester, a model.

**How it showed.** A 750 KB logo sent at 8 Mbit/s got 503 "a newer one may have overtaken it", 6 times of 6, at every
origin, in an idle match.

**Cause.** A write that does not say what it follows had to have seen the video head within 500 ms of its first byte, and
that head had to be unchanged. A slow body first looks at the head after that. Every segment also rewrites the head, so a
logo that was slow to try out lost to the video.

**Fix.** The head names the request that last edited each sponsor, the init and the delay. An origin notes when it first saw
each such edit. A request is late only if its own subject was edited more than 500 ms after its first byte, or its client
has gone. For an init, a new segment counts as an edit.

The first form of this fix went by signatures alone, which an origin of 0.4.0 does not write. The bills tester, a model, showed a
held `DELETE` undoing a `PUT` that such an origin had confirmed. A changed record now counts as an edit too.

**Options.** Dating the body by its last byte lets an upload that lay in a frozen origin win
([request-arrival](../request-arrival.md)). Noting the record when the request's head is read misses a confirmed write that
changed nothing. One counter for all sponsors would make several slow logos, sent at once, refuse each other.

**Tests.** `LateRequests.ASlowEditLosesOnlyToAnEditOfTheSameThing` and `AnEditLosesToOneThatAnOlderReleaseDidNotSign`.
