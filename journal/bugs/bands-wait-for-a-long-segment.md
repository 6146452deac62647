# In parts, a segment of over 2 s showed the old bands for more than 4 s

**Found by** a model that compared the manual with the promises.

**How it showed.** A `pixels` match was sent in parts, in segments of 6 s. A change that was confirmed just after a first part was in the next
part's metadata, but the picture kept the old bands for almost 6 s. A stall in the middle of a 2 s segment had the same effect.

**Cause.** Only an intra picture took bands, and an encoder sends one for each segment. Later parts got skip slices, which repeat what the first showed.

**Fix.** H.264 lets one picture mix types of slice, so a P picture can take the very slices that a key frame takes. The edge follows what it has sent each viewer of the
open segment. If the player may have other bands than a part names, because of a change, a plain part or a failover, that part *redraws* them in its first P picture that is a
reference. A part's picture therefore agrees with its metadata, and the lease that covers one covers the other. The extra margin that a first part needed on its lease is gone.

- The base's slices say that all slices of their picture have one type. Their headers are rewritten in a picture where that is no longer so.
- A B slice that skips would blend the old bands with the new. In a part that redraws, B pictures get a P slice, which copies the newest reference.
- The rest of that segment's parts redraw too, at 7 to 21 kB each. A part that was sent may not have arrived, and a very short one may have no P picture.

With `touchline ingest --segment-seconds 6 --parts 10` and a change after the first part, the old sponsor showed for 6.0 s at 28c9a5b, and for 0.6 s now. ffmpeg and OpenH264 decode that recording to the same bytes.

**The bill.** A segment earns only if its first part showed the sponsor and no later part showed another, or none. A change of language keeps the receipt. Before, a key frame in
mid-segment could put another sponsor in the picture unnoticed.

**Options.**

| Option | Why not |
|---|---|
| List only whole segments for such a match | It keeps the promise to the letter, and the viewer waits longer still for the same picture. |
| Require a key frame every 2 s | It stops a match that plays today. |
| Redraw for everyone at every 2 s of media | It needs no state, but a stall stretches those 2 s. It also gives mixed pictures to viewers who changed nothing, and no hardware decoder has been shown one. |

**A wrong guess.** This was left open because it seemed to need a second band encoder, for intra macroblocks in a P slice. It needs none, since the slice can stay an I slice.

**Not tried.** A base that marks the redrawn picture as a long-term reference. The origin's verification decodes only the form that repeats.

**Tests.** `splicing_parts.a_change_in_mid_segment_shows_in_that_part…` decodes a change at each part, with and without B-frames, B-pyramids and weighted prediction. Every frame's play is exact, and its
bands are exactly the old or the new. Also `splicing_parts.no_slice_of_a_redrawn_picture…` and `bands_in_parts.*`.
