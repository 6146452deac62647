# A cut-off edge went on serving a copy of its ledger

**Found by** an operator tester, a model, as an untried suspicion. Real processes then showed it.

**How it showed.** An edge made a copy of its ledger for a backup, and was cut off. 33 s later it still gave the copy's pieces for a token that might have been retired.
That takes the copy's random id, and a request every 30 s to keep it from expiring.

**Cause.** Only the request that makes a copy checked that the edge had heard an origin lately.

**Fix.** Every request under `/v1/backup` does.

**Cost.** A backup leaves out an edge that stops hearing the origins for 29 s while its copy is being read.

**Test.** `Keys.AnEdgeThatHearsNoOriginStopsGivingOutItsLedger`.
