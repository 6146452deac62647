# Ads that were watched whole lost their counts after a change of preferences

**Found by** the model that tested what is shown and billed. The fix for [an ad's tail](tail-of-an-ad-was-counted.md) had brought it in.

**How it showed.** A viewer of the player module paused before a break of two ads, resumed, and changed a preference. Both ads played whole, and three of their ten events were not counted.

**Cause.** The module fetched its buffer again between live segments. The edge took each alternation for a seek, and remembered only one ad that the viewer had begun.

**Fix.** It remembers which segments the viewer has had.

**Test.** `ad_failover.an_ad_that_was_begun_earns_while_its_player_fetches_a_later_break_in_between`.
