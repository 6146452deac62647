# A request that overtook two others lost its event

**Found by** the model that tested the second fix for [an ad's tail](tail-of-an-ad-was-counted.md). Release 0.6.0 counted it.

**How it showed.** A player's requests for an ad's first three segments arrived with the third ahead. The bill had a midpoint and no first quartile.

**Cause.** The edge took the step for a skip. A wait of 300 ms for the other requests mended only those that came within it.

**Fix.** When the answer is due, such a request cannot be told from a skip of two segments, so one of the two must be billed wrongly. The viewer now has the benefit of the doubt for that one segment, and a skip earns nothing after it. The exception is the end of an ad that was never begun, which only an ad of two or three segments can have. That still waits 300 ms for the start, so that no skip alone completes an ad.

**Tests.** `past_break.it_does_even_if_the_first_is_asked_for_only_after_its_answer` and `ad_failover.the_end_of_a_short_ad_earns_only_if_its_start_is_asked_for_too`.
