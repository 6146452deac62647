# Stating the true delay made `touchline ingest`'s goals show before their picture

**Found by** the ingest tester, a model.

**How it showed.** The camera was 3 s away, and `ingest` knew it. After `PUT /delay` with 3000, own times were 922 ms
ahead, and a goal showed 18 frames early.

**Cause.** After a correction the origin ignored `Touchline-Captured`, and counted back from the segment's arrival.
That includes the time to encode and upload, which the operator cannot see.

**Fix.** `Touchline-Captured` always bounds own times. `ingest` also sends `Touchline-Received`, when the frame
reached its host, so that the operator's figure replaces only the delay before that.

**Options.** The bound alone would not help an `ingest` that assumes 1 s of a camera that is 3 s away.

**Tests.** `Encoder.TheOperatorsDelayReplacesOnlyTheEncodersAndNotItsTimeToEncode` and
`Encoder.ACaptureTimeStillBoundsOwnTimesAfterACorrection`.
