# A source whose clock is over 1.6% fast has its events shown late

Open. **Found by** a model, in a simulation.

**How it shows.** An encoder states no capture times, and delivers 2 s of video every 1.9 s. Own times are up to 10 s early, so events are shown that late.

**Why arrivals cannot mend it.** Segment n arrives at 1.9 n s, plus a constant. So it does from a true clock behind a queue of 6 s that drains by 100 ms a segment,
and for those 60 segments the two send the same requests at the same moments. Own times that are right for the first are up to 6 s ahead for the second, and show goals
before their picture, which promise 1 forbids. Of the two errors, the origins choose the late one.

**What avoids it.** `Touchline-Captured`, which `touchline ingest` sends. A crystal is about a hundred times closer than 1.6%.

**Tests.** `Encoder.KnownIssueAClockThatIsFivePerCentFastIsNotFollowed` is expected to fail. `SlowStart.PutsNoOwnTimeAhead` has the draining queues, which any fix must pass.
