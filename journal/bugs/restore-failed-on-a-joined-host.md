# The manual's `restore` failed on a host that joined by token

**Found by** the model that tested backups.

**How it showed.** It could not find `/etc/touchline/touchline.toml`.

**Cause.** Only `start` knew where such a host keeps its settings.

**Fix.** Without `--settings`, `restore` takes the settings and the host's name from there too.

**Test.** `test_a_host_follows_rotations_and_joins_again_after_it_was_removed`, in `tests/operating/test_enrolment.py`.
