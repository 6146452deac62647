# A streamed ad was not named to the app

**Found by** the model that tested what is shown and billed. With HD video in parts, the player module's `onSegment` had no `viewer.ads` while an ad was on screen.

**Cause.** The module keeps only a stream's last box, which the edge wrote without the ads.

**Fix.** The last box names them too.

**Test.** `ad_streams.the_last_box_names_the_ad_too`.
