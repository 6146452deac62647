# After `recover empty`, edges that had joined by token served nobody, and the status was "ok"

**Found by** a tester of the operator's drills, a model.

**How it showed.** Three of six edges answered 503 for good, while `touchline status` showed three of three and exited with 0. `touchline add` mended it, but nothing said so. It also called a removed edge "in service".

**Cause.** A new store's map is made from the origins' settings, which lack later edges. The origins ignored calls from nodes that were not in it.

**Fix.** While such an edge calls, the status names the problem and the command. `recover empty` says so too, and `add` leaves removed edges out of its list.

The origins could have taken the missing nodes from the edges. But then any edge would join as soon as it was started, with no word from the operator.

**Test.** The test of adding a site in `maintenance_test.cpp` reads the status before and after `add`.
