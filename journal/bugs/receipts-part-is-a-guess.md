# In parts, a segment that ended early earned nothing

**Found by** a model's unit test, when parts were built.

**How it showed.** An encoder declared four parts and ended a segment after two. A player that fetched both while the segment was open never got its receipt, and
the segment was missing from `delivered`.

**Cause.** A part is sent as soon as it comes, before anyone knows that it was the last.

**Fix.** The edge remembers what the newest part that it sent a viewer would have earned. If the segment closes there, the response that starts the next segment carries
the receipt, under `previous`. `delivered` no longer guesses at all: a segment counts once it has closed and all of its parts have arrived.

**Options.** [Three rules were tried](../parts.md#which-part-earns) for guessing the last part. None can be exact, since a short and a long segment look alike until that part has gone.

The origin could wait a round trip before it seals each part, in case the body ends. That was tried on real processes. When the end followed the part by 0, 2 and 40 ms,
10, 10 and 0 of 10 short segments earned, against 7, 0 and 0. It delays every part by up to 400 ms.

**A wrong guess.** A receipt in the next segment was first ruled out, because released players take a box's receipt to be that segment's. Under a name of its own they ignore it.

**Four later faults.**
- Delivered parts were kept apart by sponsor. A checker, a model, watched a short last segment with two sponsors, changed back and asked for its last part again. That completed the
  first sponsor's set, so `delivered` was one too high. A part with another sponsor then started the set afresh. Counting only parts that could earn a receipt was ruled out,
  since it would miss parts that are fetched out of order. A part that came plain, and is fetched again with the sponsor, still completes its set.
- That left `delivered` one too low, as a reader, a model, saw. A part that was fetched again with another sponsor wiped out a set that went on to be complete. So did a later copy whose
  connection reported first. Copies are now ordered as they were sent, and a segment counts if, from some request on, each part's first copy had the same sponsor.
- An edge forgot a viewer's parts 30 s after the last, even if the segment was still open, which a stalled `touchline ingest` allows for just as long. A checker, a model, found `delivered` short
  in 2 of 8 plays with a stall of 35 s, and in 2 of 2 with an outage. The 30 s now start only when the segment closes.
- The guess learnt from segments that had closed short, unless a jump in time followed them, which bases without timestamps never show. In the independent check (`parts`, seed 7, 30 viewers), two
  such segments in a row put the next one's receipt in its third part of four. A seal now says that it closed short. Asking for more segments before trusting the guess would only have made that rarer.

**What stays.**
- The guess still puts a receipt in the part with which an encoder's segments usually end. Without it, an app that does not read `previous` would earn nothing from an encoder that always declares too many.
  If such a segment then goes on, its receipt has come before its last part. It still counts once.
- No segment follows a match's last. A player gets that receipt by asking the same edge for the last part again, after the end. At first that answer earned for the viewer's present choice. The tester of this fix, a model,
  changed sponsor in between, and billed one that was never shown. It now has the receipt that was owed.
- A segment earns nothing if the viewer changes edge in the middle, or before it gets what is owed. One edge cannot know what another showed, and the first has often failed. A proof that the player carries over would be a new protocol, which stock players lack. Taking the earlier parts to have had the same sponsor was built, and undone: it gave a receipt to a viewer who had fetched only the last part, which `the_receipt_is_only_for_a_sponsor_that_the_first_part_showed` forbids. `bands_in_parts.known_issue_a_segment_that_another_machine_began_earns_nothing` is expected to fail.

**Tests.** `Parts.OneThatEndsBeforeItsDeclaredLastPartEarnsWithTheNext`, `bands_in_parts.a_segment_that_ends_early…`, `last_part.*` and `counting_deliveries.*`.
