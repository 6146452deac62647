# A `deny` rule let in viewers whose country was unknown

**Found by** the model that tested the known issues.

**How it showed.** With no `[geo]` and no `country` claim, `rights --deny US` succeeded and kept nobody out.

**Cause.** An unknown country was on no list.

**Fix.** A new `deny` rule keeps such viewers out, unless it has `"unknown": "allow"`. A rule that 0.6.0 stored keeps its meaning, and is shown with that field, since an upgrade must not black out those who are watching.

**Test.** The cases with no country in `viewer_locator_test.cpp`.
