# `status`, an alert and the balancer's weights went by `capacity`

**Found by** the crowds' tester, a model.

**How it showed.** 84 viewers were on two sites that carry 47 each, and `status` found no problem. An empty edge weighed 1% at the balancer.

**Cause.** All three used `capacity`, which knows nothing of the link or the video.

**Fix.** Edges report their limit with reserve, which `status` and the alert use. A weight is the free part of the limit.

A tester also saw `TouchlineSegmentsLate` fire at the delay that the runbook calls usual for whole HD segments. It now leaves out the time that their size explains, while that leaves time for a lost site's viewers.

**Test.** `Status.AnAudienceMustFitTheLinksAndProcessorsThatWouldRemain`, `room.a_balancers_weight_is_the_part_of_the_limit_that_is_free` and a case in `alerts_test.yml`.
