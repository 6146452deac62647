# After an interrupted `leave`, or a `remove`, a host never joined again

**Found by** the model that tested upgrades.

**How it showed.** It ran its removed edge, and did not say so.

**Cause.** Only a `leave` that got its answer told the host.

**Fix.** The host asks the server at each start, and joins as a new edge if its last has been removed.

**Test.** `test_a_host_follows_rotations_and_joins_again_after_it_was_removed`, in `tests/operating/test_enrolment.py`.
