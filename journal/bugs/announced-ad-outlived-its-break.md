# An ad that was announced within a break began a new one after the early return

**Found by** the leads tester, a model. Ads covered 16 s of play. Release 0.6.0 does the same.

**Cause.** A return closed only the events that had begun. The ad was later compared with the break's shortened end.

**Fix.** An early return also takes in the single ads that have been announced for the rest of its break, so they and their repeats begin nothing.

**Wrong at first.** A break with no length took in every ad of the next 20 minutes, as the tester of this fix, a model, found. Only a stated length counts now.

**Test.** `cues.an_ad_that_was_announced_within_a_break_goes_with_its_early_return`.
