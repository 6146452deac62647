# A response that a full link held up showed choices that were over 4 s old

**Found by** the independent check, which a model wrote. It saw this in 4 of 16 squeezes. Its rule was then eased to judge an answer's first byte.

**How it showed.** The edge wrote a segment under a valid lease. TCP took 4 to 9 s to get it through the queue, and the viewer had meanwhile
changed its choices.

**Cause.** A lease was checked when a response was written, and the kernel went on repeating that response for up to a minute.

**Fix.** A video response expires 3.9 s after the start of the last lease that held its version. If it is unacknowledged then, the connection is
reset, which discards what the kernel holds. A player asks again, and gets the new choices. A response whose version stands never expires while
leases are renewed. The check's rule judges the last byte again: `overload` and `quotas` reset 4 and 1 connections, and neither broke it.

**Options, from reading.**

| Variant | Why not |
|---|---|
| `TCP_USER_TIMEOUT` of 1 s | It ends slow downloads of right answers, and does not end one that keeps moving. |
| Reset as soon as the change is known | Most downloads would have ended in time. |
| Reset a client that is slow to read, too | ffmpeg reads a segment as it plays it, and does not ask again. Such a client is spared. |

**Cost.** With leases renewed as usual, a download of over 1.7 s can be cut short if its viewer has just changed choices. A frozen edge resets nothing.

**Tests.** `expiry.*` on real sockets, and `response_expiry.*`.
