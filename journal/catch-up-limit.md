# Letting viewers who are behind catch up

## The problem

Three fault runs that shared one busy host all fell behind after a stalled encoder flushed, and were 60 to 95 s
behind at the end ([fault-runs.md](fault-runs.md)). At the live edge 3,600 viewers of a site share about 1,300
composites. Once they are spread over many old segments, nearly every request needs a composite of its own. Each
was allowed a second before it went plain, so requests took 500 to 900 ms or timed out, and only about a hundred a
second went plain. A bug in the slots of moved viewers, mended separately, was in those runs too: without it
recovery is slow, but it comes.

## Options

Each line is one pair of runs on one VM of 8 cores: `faults.toml`'s audience on 6 sites of 3, the default cost, and
only the 7 s stall. The hardware is too small on purpose: the 99th percentile is 0.4 to 1.2 s before the stall.

| Option | Viewers, server cores | Late segments, without and with | Plain, without and with |
|---|---|---|---|
| Limit queued work for every segment but the newest to 250 ms | 15,120, 8 shared | 1,935 and 0 | 6,157 and 17,090 |
| | 15,120, 8 shared | 0 and 0 | 2,399 and 12,933 |
| | 21,600, 8 shared | 3,510 and 7,587 | 18,106 and 24,681 |
| | 21,600, 8 shared | 14,973 and 6,093 | 13,720 and 23,527 |
| **Limit it only for segments over 2 s old, and rank a fresh backlog above them** | 17,280, 4 | 50,606 and 21,994 | 27,358 and 34,428 |
| | 21,600, 5 | 4,951 and 699 | 27,373 and 22,194 |

The first was the obvious guess. It gave up to five times the plain for no steady gain, because it also cut into
the fresh backlog, whose composites are well shared. The second is in the product. In its harder pair, segments
stopped being late about 10 s after the flush instead of 17 s. Two pairs are little evidence, and neither option
keeps the 2 s promise through a flush on a machine that is this short of CPU.

A backlog has since been put behind this limited work, not ahead of it: see [backlogs.md](backlogs.md).

A maker drops the least watched of the old jobs first, and composites that it still holds go out as before.
