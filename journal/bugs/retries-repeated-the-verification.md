# Origins that were short of processor never published, and were called healthy

**Found by** a developer, a model, who sent 12 s of 1080p50 in four renditions with bands to a cluster that shared two cores with `ingest`. Uploads got 503 for six minutes.

**Cause.** A verdict belonged to the request that had asked for it. `ingest` repeats an upload after 500 ms of silence, and each repeat queued the same decoding again. By the time that a job ran, its request had timed out, so its verdict was thrown away.
The slower the origin was, the more work it was given.

**Fix.** An origin has one `verification_queue`. Requests for the same bytes wait for one job, and its verdict is kept for later ones. So every job that runs is progress.
An origin whose verdicts have come later than their video lasts, for 10 s without a break, says so in the status. It stays ready, since taking it out of service would help nobody.

| The same input on two cores of a busy host, one run each | Segments published | The three origins' processor time |
|---|---|---|
| 0.7.0 | None in 103 s | 153 s |
| With the queue | All six, in about 35 s | 25 s |

With the cluster alone on one core, all six were published in 41 s, and the status named the origins from 20 s on.

Each origin that is sent a segment still verifies it. Sharing verdicts would save work only where origins share cores, and a publisher turns to a second origin precisely so as not to wait for the first.

**The warning went while the lag still grew.** A tester, a model, starved the origins for 50 s, and the status had stopped naming them by 45 s. One verdict in time broke the stretch, and the next late one began a new stretch and so ended the warning at once. Any late verdict now renews a warning. We found that by reading and showed it in a simulation, but did not play the tester's story again, so it may not be the whole cause.
An origin whose verdicts are all just in time, and which falls behind only with the rest of publishing, is still not named. `SlowQueue.KnownIssue*` is expected to fail.

**Tests.** `SlowVerifier.*` and `SlowQueue.*`. Without the queue, ten tries of one segment all got 503, and had been verified nine times a minute later.
