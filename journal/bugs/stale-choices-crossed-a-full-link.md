# A response that a full link held up showed choices that were over 4 s old

Partly open.

**Found by** the independent check, which a model wrote. It saw this in 4 of 16 squeezes. Its rule was then eased to judge an answer's first byte.

**How it showed.** The edge wrote a segment under a valid lease. TCP took 4 to 9 s to get it through the queue, and the viewer had meanwhile
changed its choices.

**Cause.** A lease was checked when a response was written, and the kernel went on repeating that response for up to a minute.

**Fix.** Once the edge knows of a newer version, a response to a request with `wait` expires 3.9 s after the start of the last lease that held its own, but not before
its segment's length has passed. If it is unacknowledged then, the connection is reset, which discards what the kernel holds. The player asks again, and gets the new choices.
The check's rule judges the last byte again.

**The first fix had two bugs,** which a delivery tester, a model, found on real processes.
- A response also expired if its lease was not renewed. A displaced viewer's slot is released during a long download, so after a failover six viewers on slow lines were reset 23
  times, with no change at all.
- Stock players' responses expired too. ffmpeg and Chromium's own player took the short body for a whole one, and stopped for good.

**What remains.** A stock player's response is never cut, nor is one whose edge has not heard of the change.

We reset one of six segments under ffmpeg 5.1, from a stand-in server, three times at each point:

| Reset | ffmpeg |
|---|---|
| Before any byte | Asks again, and has all 300 frames |
| After the head | Does not ask again, and has 250 |
| In the middle of the body | Does not ask again, and has 100 to 250 |

So once the head has left, the edge can give ffmpeg only the old choices or a hole. Resetting only what is wholly unacknowledged should be no safer, since on a full link the head
may be in the queue ahead of the reset. A reset for players that fetch by script, which can ask again, was not tried.

**Options, from reading.**

| Variant | Why not |
|---|---|
| `TCP_USER_TIMEOUT` of 1 s | It ends slow downloads of right answers, and does not end one that keeps moving. |
| Reset as soon as the change is known | Most downloads would have ended in time. |
| Reset a client that is slow to read, too | ffmpeg reads a segment as it plays it, and does not ask again. Such a client is spared. |

**Cost.** A download that is already slower than its video can be cut short if its viewer has just changed choices. A frozen edge resets nothing.

**Tests.** `expiry.*` on real sockets, and `response_expiry.*`.
