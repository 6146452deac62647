# Segments in parts

## The problem

Near the limit a burst is 55% kernel sends and 26% compositing, and the cores idle for 85% of each period. Nothing could
start until the whole segment existed, although encoders make one a chunk at a time. With a long tail of combinations,
compositing is nearly all of the wait.

## Choices

**How an upload says that it has parts.**

| Option | Why not, or why |
|---|---|
| Any chunked body | ffmpeg sends ordinary segments so, and their proofs would have changed |
| Several `moof` boxes, or pauses between them | An ordinary segment may have several. Pauses would make the bytes depend on the network. |
| A header with the number of parts | Chosen. A part's share of `cost` must be known at the first part, so the number is needed anyway. |

Parts end with their `mdat`, for CMAF and stand-in bytes alike, so there is one splitter. HTTP's chunks could not mark
them, since a proxy frames a body afresh.

**Where an open segment lives.** It is one field of the video head, and each part is one compare-and-set on that head.
Records of their own for parts would have needed ordering, filling and expiry at every origin. The first part does all
the work on events, so the last needs no worker thread and no condition on the event head.

**What is stored.** A closed segment is an ordinary seal with the whole base as one blob, and a list of sizes. Repeats,
catch-up, repair and backups therefore know nothing of parts. The price is that three quarters of the bytes are flushed
twice. They cross each link to a site once: the seal comes with only the last part, and edges join them. A relay that
lacks a part drops that seal, and asks for it whole when the next heartbeat names it. Passing it on would have had every
machine of the site ask a relay that has nothing.

**What is composited ahead.** The owner of a combination composites each part, and keeps the results by descriptor. The
whole segment's job does whichever are missing. So early work is only ever a saving: a lost part, a late viewer, a
changed preference or a withdrawn sponsor needs no case of its own. The alternative was to send each part's composite
to the peers that wait for it. That takes the transfer out of the burst too, but quadruples the messages, and the proofs
stand in front of the base, so each machine would have had to take opaque bytes apart. It was not built.

## What went wrong

- **The first rule for abandonment broke the fourth promise.** It waited until the last part was due and 1.5 s more, so
  that a publisher could find a frozen origin by its silence and repeat the segment. In a rehearsal with a stalled
  encoder, viewers had the segment 2.5 s after its last part. It now closes 1.7 s after the newest part. That is too soon
  for a repeat after a freeze early in a segment, so the publisher streams to two origins.
- That rehearsal passed at first, because its faults fell between two segments. A segment closes at each odd second. The
  test now insists that one closed short.
- **Closing an open segment could loop until its request timed out.** A request remembered one secured blob. One that
  had to close the last segment first needed two, and secured each in turn for ever. The named test passed, since the
  monitor closed the segment just inside the request's 3 s. The seeded test found it.
- An upload that was cut off dropped whole parts that were waiting their turn to be sealed. A busy host showed it.
  The first mend queued them all at once, which let a refused encoder's second part follow another's first.
- Found by reading: a preload hint for a part that never comes would have made its owner answer "unavailable", and be
  ejected for it. Every machine now drops such a part by itself.

## Measured

One site of two machines with one compositing thread each, 400 viewers, `cost` 2000, 30 s. Each pair ran side by side on
a shared 32-core host with a load average of 43 to 72, so these show the direction and are not quiet figures.

| Run | Headline, whole | Headline, 4 parts | Server CPU, whole | Server CPU, 4 parts |
|---|---|---|---|---|
| 1 | 106 ms | 40 ms | 9.6 s | 10.3 s |
| 2 | 147 ms | 53 ms | 8.3 s | 8.9 s |

In the first run the checker had not been told of the parts, and rejected their proofs. The second had no violation.

`scenarios/parts.toml` (400 viewers, five sites, nine faults in mid-segment) then ran with no violation and exact totals.
Only the stalled encoder's segment closed short.

Stock hls.js played the parts at its first try, 1.98 s behind with parts of 0.5 s, and went on at the same distance when
its site was killed. [ladders-in-parts.md](ladders-in-parts.md) goes on to real feeds. The project's player is shown no parts: its failover and receipts work a segment at a time.

## Which part earns

A receipt belongs in the last part. If an encoder ends a segment with fewer parts than it declared, that part has gone out before anyone knows it was the last.

| Rule for an open segment | Outcome |
|---|---|
| Only the declared last part | Such an encoder's sponsors never earn from players that fetch parts. |
| The part that makes it as long as the longer of the two before it | Tried. After two short segments a quarter earned, and so did a third of a match's first 6 s segment. One long segment, or a frame's difference, cost the next two their receipts. |
| The receipt in the next segment's first part | Exact, but a box would then hold another segment's receipt, which players do not expect. [Added later](bugs/receipts-part-is-a-guess.md), under a name of its own. |
| **The part with which most of the last 30 segments' parts had ended** | Chosen. Short segments weigh little, and the open one counts as declared, so an encoder that keeps its word gives no early receipt. |

Only segments with the same declaration count, and not those that a discontinuity follows, which were broken off.
