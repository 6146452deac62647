# A host that joined by token kept its first keys and settings for ever

**Found by** the model that tested upgrades, and the model that tested keys.

**How it showed.** `rotate` stalled at such an edge. After `[sign_in]` had changed, it went on taking HS256 tokens. A `[geo]` database beside the other hosts' settings was not found.

**Cause.** It asked the server once, and then read only its own folder, which no page named.

**Fix.** The host takes the present settings at each start, and asks every second whether its keys have changed. The answer is sealed to its private key. Its token rests on a secret of the server's, so that it outlasts a rotation of the operator's. Files that the settings name by a relative path are also looked for where other hosts have them.

**Test.** `test_a_host_follows_rotations_and_joins_again_after_it_was_removed`, in `tests/operating/test_enrolment.py`.
