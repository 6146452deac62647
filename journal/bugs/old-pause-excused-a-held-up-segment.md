# After one earlier pause, a held-up segment was not withdrawn

**Found by** the model that tested protocols.

**How it showed.** A player stopped reading for 15 s, and caught up. Later its line slowed, and the old sponsor arrived 10.4 s after a confirmed change.

**Cause.** A segment is not withdrawn from a player that reads only as it plays. That was judged by two of the kernel's counters, which add up over the
connection's whole life. Behind a proxy that reuses connections, one viewer's pause excused other viewers' segments too.

**Fix.** The counters are noted when a response's oldest piece that can expire is written, and only what they have gained is compared. Asking whether the window is shut at the
moment of expiry would be free, but a player that reads in bursts has it open now and then, and a reset can stop such a player.

**Cost.** One more system call for each segment, which [was later put off](../less-for-each-loop.md#the-system-call) until a segment is late.

**Test.** `expiry.but_a_pause_during_an_earlier_response_excuses_nothing`.
