# A silent bucket held up video that was on the disks

**Found by** the second tester of the operator's tools, a model.

**How it showed.** The bucket took connections and gave no answer. With 35 viewers asking for its pages, rewinding from the disks got 503. A wiped origin had 106 of 544 files after 100 s, where it takes 13 s if the bucket says 503.

**Cause.** Each read waited out 5 s, holding one of eight threads and one of 16 places at the archive's server.

**Fix.** A circuit breaker makes silence as cheap as a refusal. Once a request has hung while no other was answered, reads fail at once. Probes and uploads still go, and the first answer closes it.

**Option,** by reasoning. Threads of the bucket's own would still leave the server's places and the sites' queues full.

**Cost.** The first 5 s of a silence still hold old video up.

**Test.** `ScriptedBucket.NoReadWaitsForOneThatHasGoneSilent`.
