# The runbook's cure for a wrong event failed after 1,000 events

**Found by** the model that tested a match day.

**How it showed.** With a heartbeat every 2 s, a goal after the 34th minute could not be amended by the lines in the runbook.

**Cause.** They read only the first page of `GET /events`.

**Fix.** That route takes `id`, and the runbook uses it.

**Test.** `named_events.a_long_log_is_read_in_pages`.
