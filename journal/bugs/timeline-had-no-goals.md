# The timeline listed no goals unless the match had an archive

**Found by** the model that checked a record of requests.

**How it showed.** `GET /timeline` gave no goals at 1–0.

**Cause.** Marks were made only with `rewind_s`.

**Fix.** Every match has them.

**Test.** `named_events.a_conflict_is_named_and_holds_up_no_other_event`.
