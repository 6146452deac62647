# A replay bill had none of its match's periods, rights or marks

**Found by** the model that tested bills, and the model that followed up other testers' leads. `final~1` had one period with no name, and `touchline rights` said that it could be watched where joins got 403.

**Cause.** Those readings described the bill's own head, which is a partial copy from when it was opened.

**Fix.** Every reading of a head describes the match that the bill is for. Copying more fields would have left them stale after the next change.

**Test.** `Archive.AReplayBillHasItsMatchsPeriodsAndRights`.
