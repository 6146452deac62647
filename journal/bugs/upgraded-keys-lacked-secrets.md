# After an upgrade, `secrets.json` lacked the CDN's secrets

**Found by** the model that tested upgrades.

**How it showed.** Edges asked for a `cdn_token` that the operator could not find.

**Cause.** Secrets that 0.5.0 lacked were derived at each read, and never written.

**Fix.** `touchline keys` writes them.

**Test.** `HostKeys.TheCommandWritesDownTheSecretsThatAnOlderReleaseLacked`.
