# A source whose clock is over 1.6% fast has its events shown late

Open. **Found by** a model, in a simulation.

**How it shows.** An encoder states no capture times, and delivers 2 s of video every 1.9 s. Own times are up to 10 s early, so events are shown that late.

**Why arrivals cannot mend it.** Segment n arrives at 1.9 n s, plus a constant. So it does from a true clock behind a queue of 6 s that drains by 100 ms a segment,
and for those 60 segments the two send the same requests at the same moments. Own times that are right for the first are up to 6 s ahead for the second, and show goals
before their picture, which promise 1 forbids. Of the two errors, the origins choose the late one.

**Tried: a backlog that runs out.** The 10 s stand for what a queue may still hold. Taking off all that the run has gained so far lets a fast clock come right once it has
gained 10 s. These are own times less the true ones, in seconds, in a simulation of 60 segments:

| Source | Now, at segments 0, 30 and 50 | With the change | Segments ahead, now and with it |
|---|---|---|---|
| A clock 5% fast | -11.2, -10.5, -10.5 | -10.5, -7.5, -5.5 | 0, 0 |
| A clock 10% fast | -12.2, -10.6, -10.6 | -10.6, -4.6, -0.6 | 0, 0 |
| A queue of 11.6 s that drains by 10% | -0.4, -4.8, -8.8 | +1.3, +1.3, +1.3 | 0, 57 |
| A queue of 15 s that drains by 15% | +2.3, -4.4, -10.4 | +4.7, +4.7, -0.4 | 16, 49 |

It mends the late events by showing goals early for longer behind any queue of over 10 s, which a source that is itself HLS can start with. It was not kept.

**What avoids it.** `Touchline-Captured`, which `touchline ingest` sends. A crystal is about a hundred times closer than 1.6%.

**Tests.** `Encoder.KnownIssueAClockThatIsFivePerCentFastIsNotFollowed` is expected to fail. `SlowStart.PutsNoOwnTimeAhead` has the draining queues, which any fix must pass.
