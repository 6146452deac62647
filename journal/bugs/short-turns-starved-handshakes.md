# A run of very short turns starved handshakes

**Found by** CI. A test streams an endless body in tiny pieces, and requires another client to be served meanwhile. With TLS and write threads,
that client timed out after 5 s, in five runs of six. Without write threads it was served in 0.55 s.

**Cause.** A class of work that has waited 200 ms earns its minimum share of each turn, in whole microseconds. Five percent of a turn under 20 µs is 0.
With write threads each piece is a turn of its own, so handshakes earned almost nothing. The same rounding was in 0.5.0.
I first suspected that the streamed body kept the loop to itself, but it gave up every turn.

**Fix.** The share is worked out from the whole wait, so nothing is lost to rounding.

**Test.** `priority_share.is_earned_however_short_the_turns_of_others_are` fails without the fix. The streaming test is unchanged.
