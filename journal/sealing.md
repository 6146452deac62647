# Sealing with no lock and one round trip

## The problem

Any of three origins may be asked to seal segment n, perhaps two at once, while events arrive at a third. The seal must
cover every event that was confirmed before its PUT began, and must never wait for events.

## Options

| Design | Round trips a seal | Why not, or why |
|---|---|---|
| Read the event head, then write the seal | 2 | Correct, and the slowest. Not built. |
| One log for events and seals, with one compare-and-set | 1, or no bound | An origin with a busy event feed always knows the head first, and wins every race against video. Not built. |
| Two heads; the seal is conditional on both, and drops the event condition after one conflict | 1, at most 2 | Chosen. The failed transaction is itself a linearizable read made after the PUT began, so it names all that the seal must cover. |

Uploads from an encoder pass through a staging step first: see [encoder-uploads.md](encoder-uploads.md).

If a stored event is already too late for the segment, nothing after it can matter, and the event condition is left out
from the start. That is the usual case, since the feed leads the video.

The video head holds the tracker's snapshot. An origin with no memory of the match thus needs the head and the events after
`feed_seq`, and replays nothing. The transaction that seals also erases what has expired.

Requests are written as one `step()` that runs again from the top after anything happens. A lost race, a transaction that ran
twice and an answer that never came all take the same path. A random signature in the seal lets a first PUT still say 201
when the repeat of its own transaction answers first.

A batch over 32 KiB is stored like a segment, and etcd orders its hash. Staging it in etcd in pieces would have put megabytes
ahead of seals in the Raft log, and needed a collector for abandoned pieces.

## Measured

`experiments/publishing/measure.py`, on one shared 32-core host whose load average was 70 to 140 from other work. These are
upper bounds, not quiet figures.

| What | Median | 99th percentile |
|---|---|---|
| One tracking frame | 4.9 ms | 13.5 ms |
| A segment of 4 KB | 8.6 ms | 19.8 ms |
| A segment of 500 KB | 13.0 ms | 26.8 ms |
| A segment of 8 MiB | 119 ms | 132 ms |
| 4,000 frames in a batch | 290 ms | 359 ms |

A three-hour match (5,400 segments, 108,000 frames) went through in two minutes. After it an origin had 67 MiB of memory and
114 MiB of disk, most of it files within their minute of grace, and an etcd member had 288 MiB and 315 MiB, with up to a minute of
history at 90 times real speed. An origin was then healthy 0.28 s after a restart, and 1.2 s after a wipe.

## What went wrong

- **The fold was on the seal's path.** With a whole match of events stored and no video, the first segment to show them took
  3.9 s (3,877 ms), which is video waiting for events. On a slower machine the request would have timed out, and each repeat would have
  started the fold again. Now a background thread folds ahead and leaves a snapshot every 1,024 events. The same segment, sent straight after the last batch on a
  saturated host, took 456 ms.
- **One lost batch stopped the whole origin.** Found by reading: if every copy of a large batch was lost, a restarted origin
  never became healthy, for any match. Knowing a batch's record and holding its bytes are now separate, and only that match stops.
- A unit test looked for a seal at a third origin in the same simulated millisecond as the answer, before the news could arrive.
  The test was wrong, and now lets that millisecond pass.

The seeded test of the prefix rule (200 seeds of kills, wipes, pauses, cuts, repeated transactions and lost answers) passed from
its first run. It catches two planted bugs: a seal with no condition on the event head (seed 6), and `>=` for `>` at the own time
(seed 1).
