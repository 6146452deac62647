# An early request fixed a whole turn from an old seal

**Found by** the model that tested bills. Viewers of parts got a moment of 6 s for 36 s, and it was billed.

**Cause.** A request two segments ahead is worked out from the newest seal. That guess was cached under its turn's first segment, which the next stage shared.

**Fix.** The cache's key also names the stage, so it has all that the draw depends on.

**Test.** `packages.an_early_request_fixes_no_turn`.
