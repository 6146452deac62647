# A request that was cancelled after its last byte was not counted

**Found by** the model that tested features in combination.

**How it showed.** Five screens shared a session over HTTP/2, and reset each stream once they had read it. They got 5.00 screens' worth.

**Cause.** The reset came with TCP's acknowledgement of the last bytes, and the edge stopped following the response before it had looked at that.

**Fix.** It looks once more when the reset comes. `delivered` counts such a segment too.

**Test.** `http2.a_response_that_is_cancelled_after_its_last_byte_has_been_delivered`.
