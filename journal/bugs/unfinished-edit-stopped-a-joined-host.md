# An unfinished edit of the settings stopped a joined host at its next start

**Found by** the model that tested the fixes for hosts.

**How it showed.** The operator named a `[geo]` database, and had yet to copy it. A joined host restarted, and its edge then ended every second.

**Cause.** The host replaced its working settings with the server's, unchecked.

**Fix.** It keeps its working settings, and logs why, if it cannot read the new ones or a file that they name for its edge. It does not look inside those files.

**Test.** `test_a_host_keeps_its_settings_if_the_new_ones_name_a_file_that_it_lacks`, in `tests/operating/test_enrolment.py`.
