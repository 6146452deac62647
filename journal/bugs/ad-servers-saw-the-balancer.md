# Ad servers saw the balancer's address, and their gzip counted as no ad

**Found by** a model that put HAProxy in front of the edges, and a mock ad server behind them.

**How it showed.** Three viewers at three addresses were all reported at the balancer's, in requests and in beacons. An answer with `Content-Encoding: gzip` gave no ad.

**Cause.** The header was made from the connection's address, though territories already knew how to look behind a trusted proxy. The answer's body went to the XML parser as it came.

**Fix.** Both use the code that was there: `viewer_locator::address_of`, and `http::decompress` with the same limit of 1 MiB.

**The rest of the kind.** We then read VAST 4.3 and IAB's list of macros against the code.

| Rule | What edges did |
|---|---|
| Forward the device's referrer, language and app, if known (1.1.3) | Only the address and the user agent. The referrer is now cut to its origin, as a browser would, since a page's URL can hold a token. |
| Call the `Error` URL of an ad that is not played, and of each wrapper before it | Nothing. Beacons used to be gathered on the way back from the ad, which a failure never takes. They are now handed down. |
| Do not play an ad after its `Expires` (3.4.10) | It was ignored, though a decision can be a whole half old. |
| Pass over an ad that requires a companion (3.13) | It was played. |
| Blocked categories hold for the whole chain | They did, but the inner servers were not told. |
| A listed macro with no value is -1 (6.1) | It was sent with its brackets. |
| `progress`, `creativeView`, `loaded` and `verificationNotExecuted` are sent; `about:blank` is not | The first four were dropped, and the last was logged as a forbidden host. |

A wrapper's beacons were also copied to each of its ads with no bound, so two answers of 1 MiB could take a gigabyte. The copies of one decision now stop at 4 MiB.

**Not met.** Icons are not shown. A `progress` event waits for the next quartile. Beacons leave 5 to 10 s after a segment's delivery, and not as it plays. An ad that has expired is not asked for again.

**Tests.** `AdClient.*`, and `ad_servers.are_told_why_each_ad_was_not_played`.
