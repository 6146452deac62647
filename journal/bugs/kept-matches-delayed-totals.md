# With a season of matches kept, totals got 503 for most of a minute after a restart

**Found by** the fourth record tester, a model.

**How it showed.** With 380 old matches, every node answered 503 for 48 s after a power loss, though all were healthy.

**Cause.** A restarted node needs every old row before it can vouch for a match that it has no row for, and a statement listed only eight at a time.

**Fix.** Statements list enough to go round in 8 s. The tester's run then took 7 s.

**Cost.** Beyond 64 kept matches, a shard's report carries an eighth of its rows each second. Repair already names every partition each second,
so asking for rows on demand would have added a message and saved little.

**Test.** `Accounts.TotalsComeSoonAfterARestartHoweverManyMatchesAreKept`, with 1,000.
