# A host that joined under 0.6.0 lost touch when the operator's token was rotated

**Found by** the model that tested the fixes for hosts.

**How it showed.** The host was upgraded before `touchline enrol` was. From the `switch` step of a rotation of `operator_token`, it got no more keys, so `finish` and `leave` both failed.

**Cause.** The token that 0.6.0 gave a host derives from the operator's. The server sends a lasting one with every renewal, but the host stored it only as it started.

**Fix.** One function stores the keys and the token, at a start and while the host runs.

**Test.** `test_a_running_host_exchanges_the_token_that_0_6_0_gave_it`, in `tests/operating/test_enrolment.py`.
