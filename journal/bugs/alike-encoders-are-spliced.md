# Two alike encoders on one URL can be spliced

Partly open. **Found by** a model, by reading. A simulation then showed it, and so did real processes.

**How it showed.** When one encoder's segment was lost or overtaken, the other's took its place with no discontinuity: A3, B4, A5.

**Cause.** Two ffmpegs with the same settings send the same names, inits and timestamps, so only the times of arrival told them apart.

**Fix.** An upload's address counts too: the first in `X-Forwarded-For`, or else the connection's. It only chooses between two runs that have each always come
from one address. It is ignored if the segment is over 500 ms too early for the run that it points to, since an encoder can move to the other's proxy.

| Seeds spliced, of 20 | Times alone | Address alone | With the 500 ms |
|---|---|---|---|
| Two hosts whose uploads race | 20 | 0 | 0 |
| 700 ms apart, behind a proxy that has two addresses and names no client | 0 | 6 | 0 |
| The same, 200 ms apart | 0 | 6 | 6 |

The last row is the cost. An earlier attempt waited for four segments from each address, which leaves two hosts that race from their start as they were.

**What remains.** From one address, "A4 is lost and B4 is early" and "B4 is lost and A4 is early" are the same requests at the same moments. Only the pictures differ.
A folder for each encoder avoids all this.

**Tests.** `AlikeEncoders` (seeded), `Encoder.ThatMovesToItsBackupsProxyIsNotTakenForTheBackup`, and the two `test_alike_encoders_…` of `test_uploads.py`.
`Encoder.KnownIssueTwoEncodersThatAreAlikeOnOneUrlAndHostCanBeSpliced` is an expected failure.
