# When the cores cannot even carry the requests

## The problem

Plain segments deal with too much compositing. They do nothing when reading requests and writing answers is itself
more than the cores can do. We confined the servers to a few vCPUs, gave the viewers cores of their own, and kept a
`capacity` far above what those vCPUs can serve (`steady.toml`, 56 s, `--threads 1 --server-cpus`).

| Edges and viewers | vCPUs | Short of | Plain | Over 2.3 s late |
|---|---|---|---|---|
| 4 sites of 3, 4,320, cost 20,000 | 2 | compositing | 53,399 | 0 |
| 4 sites of 3, 14,400 | 2 | compositing | 18,815 | 0 |
| 1 site of 25, 30,000 asking to join | 2 | everything | 79 | 270,933 |
| 6 sites of 3, 12,960 asking to join | 1 | everything | 3,058 | 121,236 |

In a repeat of the third, 21 of the 25 accept queues stood full, at about 4,096 connections. A viewer gives up after 0.9 s and
dials again, so every connection had been closed by the time its turn came. Each was still given a slot, a lease and
a composite, and joins were granted to nobody.

## What we tried

| Change | Late, in rows three and four | Kept |
|---|---|---|
| None | 270,933 and 121,236 | |
| Drop abandoned requests, and set the join limit by how long answers stay queued instead of by the time spent writing | 218,415 and 180,241 | Only the dropping |
| Drop them, and stop joins while any request lay unread for 450 ms | 325,789 and 118,465; row two had 44,466 | Only the dropping |

We expected either signal to shut the door in time. Neither did. Joins came at 1,500 a second, a measurement is 2 to
6 s old when it is used, and the collapse begins within two bursts of the first sign. Row two's failure may have been
the extra moves or a slower host; it was one run.

Dropping was then tried alone, on row three's audience falling to 11,000 after 24 s. Two seeds, each beside the old code:

| | Without | With |
|---|---|---|
| Impressions counted by second 58 | 275,892 and 209,211 | 339,325 and 303,090 |
| Late segments | 206,455 and 207,555 | 189,754 and 209,607 |

It delivers more, so it stays. It does not restore the promise: 36 s after the load fell, viewers were still catching
up, because each old segment needs a composite of its own.

## What protects a deployment

`capacity`. Left unset it is 4,000 viewers for each core that the edge has to itself, which would have stopped row
three at 8,000 viewers. The measured limits are corrections to a capacity that is about right, and no replacement for it.
