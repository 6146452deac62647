# Video was late just after a freeze, or at a fallback that had lost its replicas

**Found by** [the simulation from an upload to a viewer](../upload-to-viewer.md), in seeds 51 and 2048. Both had only two sites and a region down.

## After a freeze

An edge that woke counted the requests that had outlasted its freeze as viewers left behind. So for one period it called itself slow, and sent `Touchline-Wait: 8000`. It then froze again, together with the viewer's standby, which could raise no alarm.
The player would have waited 8 s.

| Option | Outcome |
|---|---|
| Count a sent segment's wait only from the end of the freeze | No change. The requests that counted had run out of `wait`, and were sent nothing. |
| **Ignore the waits of the period that follows a freeze of over 2 s** | Chosen. What writing and the link cost is still counted. |

## At a fallback

One site lost the origins, and sent its viewers to another, which had just been cut from the other edges. That one [took its replicas to be only slow](slow-replicas-cost-the-preferences.md) for 2 s, counted from when the viewer came. The segment was 2.37 s old by then.

| Option | Why not, or why |
|---|---|
| A shorter silence always counts as an outage | That was the earlier bug. |
| The segment's age alone decides | An overloaded edge would drop preferences although its replicas answer. |
| **Once the segment is 1.8 s old, 400 ms of silence from most replicas is enough** | Chosen. The other choice at that moment is late video. |

**Tests.** Those two seeds failed before, and pass now. Any change to the nodes' messages gives a seed another history, so neither is kept as a test of its own.
