# In parts, a segment of an unusual length earns nothing, or earns early

Open. **Found by** a model's unit test, when parts were built.

**How it shows.** An encoder declares four parts and ends a segment after two. A player that fetched both while the segment was open never gets its receipt.
If the encoder usually ends early and then does not, the receipt comes before the last part. No acknowledged impression is lost or counted twice.

**Cause.** A part is sent as soon as it comes, before anyone knows that it was the last.

**Options.** [Three rules were tried](../parts.md#which-part-earns), and the one in use is exact for an encoder that declares the true number, as
`touchline ingest` does. No rule within the segment can be exact for the others, since a short and a long segment look alike until that part has gone.
A receipt in the next segment's first part would be, but released players take a box's receipt to be that segment's.

The origin could wait a round trip before it seals each part, in case the body ends. That was tried on real processes. When the end followed the part by 0, 2 and 40 ms,
10, 10 and 0 of 10 short segments earned, against 7, 0 and 0. It is not in the product: it delays every part by up to 400 ms, and was not tested against the 2 s promise.

A segment whose sponsor or edge changes midway also earns nothing. That is meant: the edge that sends the last part cannot know what another showed in the first.

**Test.** `Parts.KnownIssueOneThatEndsBeforeItsDeclaredLastPartEarnsNothing`.
