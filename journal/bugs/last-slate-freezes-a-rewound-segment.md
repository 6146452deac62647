# The last slate freezes a segment that is played again

**Found by** a tester, a model, that checked a record of requests against the promises.

**How it showed.** A viewer of parts was blacked out, and the rule was lifted. It played its last blacked-out segment again at the same edge. The first part had the match, the rest held one frame for 1.5 s, and there was no receipt.

**Cause.** `needs_slate()` holds the later parts of the segment in `last_slate`, and nothing resets that.

**Open.** No fix has been tried, and there is no expected failure. It should be cleared when that segment's first part goes out as the match.
