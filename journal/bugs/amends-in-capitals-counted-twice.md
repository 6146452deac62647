# A goal that was corrected with `"Amends"` counted twice

**Found by** the model that tested connectors.

**How it showed.** A supplier capitalised its keys. All were understood but that one, so 1–0 was shown as 2–0.

**Cause.** The fields that name and amend events were not in the vocabulary, and the summary had a second list of them.

**Fix.** They are in the vocabulary, which is the only list.

**Test.** `spelling.of_an_amendment_is_understood_like_the_rest`.
