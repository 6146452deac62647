# The usual delay of whole HD segments fired a critical alert

**Found by** the model that tested keys.

**How it showed.** `TouchlineSegmentsLate` fired while the slowest segment took 0.85 to 1.23 s, which keeps the promise.

**Cause.** The rule was critical from 0.3 s.

**Fix.** It is a warning. `TouchlineVideoLate` is still critical at 2 s.

**Test.** The case of bursts in `alerts_test.yml`.
