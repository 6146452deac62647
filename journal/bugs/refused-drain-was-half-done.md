# A refused drain had drained all but its last name

**Found by** the operator tester, a model.

**How it showed.** `touchline drain s0 s1 s2` on three sites said that no active machine would be left. Two sites were drained, and every
shard had one copy.

**Cause.** The command sends one request for each name, and stopped at the first refusal.

**Fix.** It checks the whole list against the map first. If a later request of any list still fails, it says which names were done.

**Test.** `Commands.ADrainOfEverythingDrainsNothing`.
