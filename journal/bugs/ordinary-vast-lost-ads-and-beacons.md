# Five ordinary answers of an ad server lost ads or beacons

**Found by** the model that followed up other testers' leads. They were beacons written as `//host/path`, one 503, a byte order mark before a blank line, a relative redirect with a bar in its query, and a wrapper of VAST 3 around a pod.

**Cause.** Beacons were not resolved against their document, a failure counted as an answer, libxml2 was given whole queries, and VAST 4's default of one ad was applied to every version.

**Fix.** Each is read as its sender means it. A busy or silent server is asked up to six times, with pauses that double from 2 s.

**Test.** The last three tests of `AdClient`, and `ad_plans.a_busy_server_is_asked_again_but_not_for_ever`.
