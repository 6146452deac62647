# `add` put a drained site back in service

**Found by** the model that tested drills.

**How it showed.** An edge was added to a drained site, and took viewers there.

**Cause.** `add` waited for new edges by calling `undrain`.

**Fix.** It only waits.

**Test.** `tests/operating/test_older_folder.py`.
