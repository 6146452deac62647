# In parts, a creative could be withdrawn from a break that had been started

**Found by** the model that followed up other testers' leads. About half of the viewers had no ad, and no receipt, for the whole break.

**Cause.** The break begins after the open segment, and the guard asked only whether it covered that segment.

**Fix.** The guard holds from a break's announcement to its end.

**Test.** `Ads.ACreativeStaysFromTheAnnouncementOfABreakToItsEnd`.
