# An origin whose clock had been reset could not use etcd

**Found by** the origins tester, a model.

**How it showed.** An origin started with its clock 27 or 56 years behind, or 25 ahead. Every request got 503, and its log said
that etcd's certificate was not yet valid, or had expired.

**Cause.** The cluster's own certificates ran from ten years before their making until twenty after.

**Fix.** They run from 1969 to 9999. A cluster that was made earlier gets such certificates from `touchline rotate`.

**Options.** The origin could skip the check of dates, but the etcd member on the same machine makes it too, and has no such
setting.

**Test.** `certificates.are_valid_by_a_clock_that_has_been_reset_or_is_far_ahead`.
