# A passing fault turned a slate into a 403

**Found by** the model that tested at full size. A blacked-out viewer asked a cut-off edge for a segment that it lacked, and the 403 stopped the player for good.

**Cause.** A slate came empty both when its format can have none and when its base could not be had.

**Fix.** The reader tells the two apart, and only the first is a 403, for segments and key frames. The second is a 503.

**Test.** `slates.a_slate_whose_base_cannot_be_had_is_no_refusal`.
