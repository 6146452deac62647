# An open VAR check swallowed a goal's banner

**Found by** the model that tested a match day.

**How it showed.** The banner was in six descriptors, and in the picture of none.

**Cause.** The picture drew the check in the banner's place, while the banner's time ran.

**Fix.** The banner goes first. It lasts 12 s at most, and a check lasts until it is over, so neither is lost.

**Test.** `bands.a_var_check_hides_no_banner`.
