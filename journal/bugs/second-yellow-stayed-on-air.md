# "Second yellow card" stayed on air after the first card was taken back

**Found by** the model that tested where clients' features meet.

**How it showed.** The banner said so for the rest of its turn, while the same descriptor listed a first yellow.

**Cause.** A queued banner was a copy, which only an amendment of its own event renewed.

**Fix.** Each seal takes a queued event as it now stands.

**Test.** `football.a_banner_changes_with_the_events_that_it_rests_on`.
