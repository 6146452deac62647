# A steady audience went to and fro between its edge and the CDN

**Found by** the model that tested what viewers are shown.

**How it showed.** On a link with room for 30, the edge served about 20. In each segment two or three were sent to the CDN, and as many came back. 0.6.0 did the same.

**Cause.** The edge sends a viewer to the CDN if the requests that wait would make it late, and it counted each as a whole segment. But a viewer who has been served asks for its sound at once, so the count never fell during a burst.

**Fix.** Requests for sound, and those of the CDN's viewers, are left out of that count. The tester's script then had no move in 15 segments, and the edge served 28.

**What remains.** In that run, the first 15 viewers still had about a quarter of their segments from the CDN. We did not trace when they were sent there.

**Test.** `cdn_queue.requests_for_sound_send_nobody_there_from_a_link_that_fits`.
