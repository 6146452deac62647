# `status` was green, and `drain` never ended, if the first origin could not hear an edge

**Found by** an operator tester, a model.

**How it showed.** With only the link between the first origin and an unhealthy site cut, `status` printed `unknown` for it and exited with 0.
A `drain` of such a machine ran into its time-out, though another origin listed it as drained.

**Cause.** Origins told each other that they had heard an edge, but not what it said. Commands and the control room ask one origin.

**Fix.** Each origin names the edges whose reports it lacks, and the others pass those on with their age. A cut that lasts about 5 s is listed under
`problems` at every origin, and has an alert. Our first version waited over 10 s, and failed the tester's check after 7 s.
Our second waited for exactly two periods of reports, so that a report a millisecond early added a second.

**Options, by reading.** If commands asked all three, the control room would still be wrong, and no one origin need hear every edge.

**Test.** `Status.AnOriginThatIsCutFromAnEdgeHasItsReportsFromAnother…`.
