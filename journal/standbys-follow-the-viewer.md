# A standby for a viewer who has moved

**Problem.** Since [keepalives go only to an edge's own fallbacks](constant-work.md), a viewer who had left its first edge often had its standby at an edge that heard nothing from the present one.
It got no alarm, and believed that it was being watched. Separately, a player never learnt of URLs: one that joined while two sites of five were dead knew three, and had no video for 23 s once those had failed in turn.

| Option | Verdict |
|---|---|
| An edge also sends keepalives to its guests' replicas | That was the ratchet of [the collapse](why-it-collapsed.md). Within a budget of 40 a second, it would slow everyone's alarm. |
| A header on each segment, when the list has changed | It needs state in each slot and a check in the burst, and the answer that has it may lose to a hedge. |
| The player reads `master.m3u8` now and then | It is a request more for everyone, and still up to a period stale. |
| **The standby's own answer** | Chosen. The edge that is asked knows from the map whether it can watch, and a held request can end when there is news. |

A standby at an edge that cannot watch is answered at once, with one that can. That is one of the session's replicas if possible. Otherwise the viewer would be a stranger there, but only after a second fault.
It costs such a viewer one more dial, from its spare tokens, some seconds after the failover.

A standby also ends when its session gains a replica in service, and every ordinary answer lists them. Players ask for this with `fallbacks=1`, since 0.7.0's would wait up to 40 s before they opened another.

We first meant each list to replace the player's order. But a viewer who cannot reach its first fallback would then go back to it every 45 s. So new URLs go last.

Stock players have no standby, and learn of new edges only when they load the master playlist again.
