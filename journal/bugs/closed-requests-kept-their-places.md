# Closed requests counted towards a session's limit

**Found by** a later viewers' tester, a model.

**How it showed.** A session opened 32 requests with a long `wait` and closed them. Its next requests got 429 until the waits or the segment ended them.

**Cause.** A held request is looked at only when it has an answer.

**Fix.** Once a second, a session that is at its limit has the waits of its closed requests ended. Below the limit they stay, since a client that has closed only
its own half still wants its segment.

**Test.** `delivery.closed_requests_give_up_their_places_under_a_sessions_limit`.
