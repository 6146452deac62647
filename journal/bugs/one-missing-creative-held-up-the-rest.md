# One creative that could not be fetched held up all later ones

**Found by** a model that read the code. A simulation then showed the match in place of an ad whose pages were all there.

**Cause.** An edge always fetched the first creative that it lacked, of any match.

**Fix.** One that fails goes to the back of the queue.

**Test.** `ad_plans.a_creative_that_cannot_be_fetched_holds_up_no_other`.
