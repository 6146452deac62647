# HTTP/2 closed a connection at 143 resets a second, where the manual allows 1,000

**Found by** the model that tested where clients' features meet.

**How it showed.** A proxy that cancelled 30 requests every 200 ms got a GOAWAY after about 1,350 of them.

**Cause.** nghttp2 has a limit of its own, of 1,000 resets and then 33 a second, beside the server's.

**Fix.** The library's limit is lifted, so that the server's allowance is the only one.

**Test.** `http2_limits.resets_within_the_allowance_do_not`. The test before it shows that a flood is still stopped.
