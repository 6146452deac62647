# `drain SITE` said "safe to stop" while a new edge there served

**Found by** the model that tested upgrades.

**How it showed.** An edge that joined during the drain had every new viewer, and a replica of every shard.

**Cause.** The command listed the site's machines once.

**Fix.** It lists them again before it reports, and drains any that are new.

**Test.** `Restart.ASitesDrainTakesInAnEdgeThatJoinsMeanwhile`.
