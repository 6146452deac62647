# A viewer a little behind live stayed on plain video at a cut-off edge, and a phone's join ended it

**Found by** the fourth record tester, a model. An earlier tester, also a model, had read the first half in the code.

**How it showed.** One site was cut from the other edges. A television that asked 1.5 s after each segment got plain video there for the whole cut. Its replicas
heard nothing of it, so a phone that reloaded ended it.

**Cause.** A request that has no time left for a redirect gets plain video, and the edge then remembered only that it had given up on the lease.

**Fix.** That viewer's next request is redirected at once. One that has already been redirected stays, so a wider outage moves nobody twice.
What an edge [asks by way of an origin](revoked-and-still-served.md) also says how long its viewers have been idle.

**Options, by reading.** Trying other edges again every so often would move every viewer, with a delay, all through an outage of most replicas.
So a viewer who has tried them stays on plain until its own edge reaches the replicas.

**Test.** `delivery.a_viewer_behind_live_gets_one_plain_segment_and_then_leaves_a_machine_that_has_no_lease`.
