# With its site and first fallback silent, the player module could get a segment over 2 s late

**Found by** `tests/web/player.test.js`, on busy cores, at 2,185 ms. It kept no trace, so this cause is the one that we could make, and is not proven for that run.

**Cause.** Without a standby, the first hedge goes to the first fallback, and the second only a stall later. Both times are learnt, and grow on a busy host, which also causes the false alarms after which a standby is away for some seconds.
The first hedge was capped at the deadline of 1.4 s, but the second was not. With its first timers, the module sent them at 1.05 s and 1.8 s.

| Traced on a busy host | Latest segment |
|---|---|
| Three plays as in the test | 450 to 544 ms |
| The edge had stalled for 0.33 s just before | 759 ms |
| It had stalled for 0.33 or 0.48 s, and there was no standby | 1,445 and 814 ms |

**Fix.** The second hedge goes at the deadline at the latest. The player of `touchline watch` and `rehearse` had the same fault, and has the same fix.

**Tests.** "a silent fallback does not put the next hedge off past the deadline", in `tests/web/patience.test.js`, and `Patience.ASilentFallbackDoesNotPutTheNextHedgeOffPastTheDeadline`.
