# At full size the final bill took longer than its 15 s

**Found by** a model, timing a promise that had only been argued.

**How it showed.** The simulation ran 40 sites of 25 edges, with 4,000 shards and 1.2 million sessions of one run each. Round trips were up to 80 ms and flushes 3 ms.
The bill took 26.3 s. Another origin begins a new one after 15 s.

**Cause.** It took 16 shards at a time, however many there were.

**Fix.** It takes an eighth of them at a time, and at least 16. The same run takes 1.7 s.

**Not measured.** The simulation charges nothing for the processor. All 1,002 nodes together spent about 11 s of one core on that bill, so the origin's share is less, but no real origin has written one this large.

**Test.** `Growth.ABillOfManyShardsIsWrittenWithinItsTime`.
