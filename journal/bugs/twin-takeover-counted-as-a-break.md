# A twin's takeover counted as a discontinuity

**Found by** a model that tested the alerts.

**How it showed.** `touchline_match_source_discontinuities` rose, although no frame was lost.

**Cause.** The gauge was the seals' count of changes of source, which edges need for every change of encoder.

**Fix.** The match's head counts takeovers, and the gauge leaves them out.

**Test.** `Twins.ATakeoverDoesNotCountInTheMatchsGaugeOfDiscontinuities`.
