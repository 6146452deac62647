# Viewers who had been told to ask again were not sent to the CDN

**Found by** a model that [played the shipped scenarios in turn with 0.6.0](../scenarios-beside-0.6.0.md).

**How it showed.** `squeeze-cdn` had 0, 830 and 706 late segments, where 0.6.0 had 0, 0 and 46. They came in the first burst after the link had dropped to half of the need.

**Cause.** Each late viewer had been given a 204 in that burst, and had asked again. An edge sends the first in its queue to the CDN if the burst would end late, but only if that viewer was waiting when the segment came,
since one who asks late may have its own line to blame. Once most waits had run out, the queue held only second requests. Nobody was sent to the CDN, and the burst overran.
0.6.0 has the same rule. We think that it suffered less because it sent such requests first.

**Fix.** A viewer whom the edge has told to ask again counts as having waited from the start.

We played that stage alone, with 3,000 viewers and half the link, on four cores.

| Build | Late | Longest wait in ms |
|---|---|---|
| 0.6.0 | 0, 0 and 0 | 1,947 to 2,047 |
| Before | 0, 20 and 96 | 2,067 to 2,899 |
| With the fix | 0 in all six runs | 1,928 to 1,986 |

**What did not show it.** A simulation of the same stage had none late, with the fix or without.

**Test.** `cdn_queue.those_whose_wait_has_run_out_are_sent_there_too_if_a_burst_will_end_late`.
