# Two alike encoders were spliced

**Found by** a model, by reading. A simulation then showed it, and so did real processes.

**How it showed.** When one encoder's segment was lost or overtaken, the other's took its place with no discontinuity: A3, B4, A5.

**Cause.** Two ffmpegs with the same settings send the same names, inits and timestamps to the match's one URL, so only the times of arrival told them apart.

**First attempt.** An upload's address counted too: the first in `X-Forwarded-For`, or else the connection's. It was ignored if the segment was over 500 ms too early for the run
that it pointed to, since an encoder can move to the other's proxy.

| Seeds spliced, of 20 | Times alone | Address alone | With the 500 ms |
|---|---|---|---|
| Two hosts whose uploads race | 20 | 0 | 0 |
| 700 ms apart, behind a proxy that has two addresses and names no client | 0 | 6 | 0 |
| The same, 200 ms apart | 0 | 6 | 6 |

No such rule can be right. From one address, "A4 is lost and B4 is early" and "B4 is lost and A4 is early" are the same requests at the same moments.

**Fix.** [Each encoder is given an id](../encoder-ids.md), and the addresses are gone. Each request for one gives another, so a command that is copied to a second host makes a second encoder.
Two that are given the same URL by hand are one encoder to the origins, and can still be spliced.

**Tests.** `AlikeEncoders` (seeded), `Encoder.ThatLosesASegmentGetsNoneOfItsTwinsThoughThatComesJustWhenItWasDue`, and `Identity` in `test_uploads.py`.
