# A hundred requests with 3 KB of headers closed a connection of HTTP/2

**Found by** a tester, a model, who saw it once.

**Cause.** The limit of 256 KiB on a connection's unfinished requests also counted the heads of whole ones that were being held.

**Fix.** Those count only towards the node's own limit. The limits on streams and on one head bound them.

**Test.** `http2_limits.every_stream_that_was_offered_may_have_a_large_head`.
