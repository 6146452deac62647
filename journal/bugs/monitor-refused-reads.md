# The monitor's token was refused for some of the operator's reads

**Found by** the model that followed up leads.

**How it showed.** `GET` of a match's `ads`, its `mark` or a session got 401.

**Cause.** Each answer has one part that a screen on a wall should not have. The first response was only to list them as exceptions in the manual.

**Fix.** The token gets those answers without the ad server's URL, the mark's key, and the session's member, country and language.

**Test.** `tests/operating/test_monitoring.py`.
