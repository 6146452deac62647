# A host that joined published the operator's unfinished edits

**Found by** the model that tested keys.

**How it showed.** Viewers were sent to a `public_url` that had only been written down for later.

**Cause.** The enrolment server published the whole settings file.

**Fix.** It publishes only what the settings have gained. Known nodes keep their addresses, in the map and in `cluster.json`.

**Test.** `test_a_host_follows_rotations_and_joins_again_after_it_was_removed`, in `tests/operating/test_enrolment.py`.
