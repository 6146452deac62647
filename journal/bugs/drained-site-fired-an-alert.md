# A site that was drained and stopped fired a critical alert

**Found by** the model that tested keys.

**How it showed.** `TouchlineSiteDown` fired after `drain` had said that the site was safe to stop.

**Cause.** Prometheus's targets did not say which edges were drained.

**Fix.** Those have the label `drained`, and the rule leaves them out.

**Test.** "A site that was drained and then stopped", in `alerts_test.yml`, and `Commands.ADrainedEdgeIsLabelledForPrometheus`.
