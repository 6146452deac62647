# A player that added CMCD was refused under `hmac-sha256`

**Found by** the tester of protocols, a model, with a stand-in for bunny.net. hls.js got 403 fourteen times, and stopped. The service itself was not tried.

**Cause.** That signature covers every parameter, unless the URL has a signed `token_ignore_params=true`.

**Fix.** URLs have that parameter. A stock player now [gets them by redirect](listed-cdn-urls-changed-or-expired.md) and adds nothing, but an app that reads `Touchline-Video` still may.

**Test.** `cdn_urls.can_be_signed_with_an_hmac_that_lets_a_player_add_parameters`.
