# In parts, a segment of over 2 s shows the old bands for more than 4 s

Open. **Found by** a model that compared the manual with the promises. It was read, and has not been timed in a player.

**How it shows.** A `pixels` match is sent in parts, in segments of 6 s. A change that is confirmed just after a first part is in the next
part's metadata, but the picture keeps the old bands for almost 6 s.

**Cause.** Only a picture with intra slices takes bands, and an encoder sends one for each segment. Later parts get skip slices, which repeat what the
first showed. The first part's lease covers 2 s of them, and cannot be fresher, since leases are renewed once in that time.

**Options.** None was built.
- Listing only whole segments for such a match keeps the promise to the letter, and makes the viewer wait longer still for the same picture.
- Refusing the upload stops a match that plays today.
- Intra-coded bands inside a predicted picture would mend it. That is a second band encoder, and makes every part differ by viewer.

**Test.** `splicing_parts.known_issue_a_change_in_mid_segment_waits_for_the_next_however_long_that_takes`.
