# A twin's takeover counts in a match's gauge of discontinuities

**Found by** the model that tested keys.

**How it showed.** `touchline_match_source_discontinuities` rose at each clean takeover. No alert fires for that, but one that fires for another match also names this one.

**Cause.** The gauge reads the seal's count of bridges, and a takeover is bridged.

**Fix.** The bug is open. The seal needs a separate count of takeovers.

**Test.** `Twins.KnownIssueATakeoverCountsInTheMatchsGaugeOfDiscontinuities`, which is expected to fail.
