# A request whose base was still being fetched got no answer at the end of its `wait`

**Found by** a model that read the code.

**How it showed.** In a simulation with a slow fetch, requests whose `wait` ended about 2 s after their segment came were not answered until the
fetch ended. A player takes that silence for a dead machine.

**Cause.** Near its deadline a request is given plain in place of a 204. The plain segment needs the base too, so the request went back to waiting,
with no deadline.

**Fix.** The cache says whether it could deliver plain at once. If not, the request gets its 204.

**Test.** `delivery.a_wait_ends_in_time_although_the_base_is_still_being_fetched`.
