# A refused drain had drained all but its last name

**Found by** the operator tester, a model.

**How it showed.** `touchline drain s0 s1 s2` on three sites said that no active machine would be left. Two sites were drained, and every
shard had one copy.

**Cause.** The command sends one request for each name, and stopped at the first refusal.

**Fix.** It checks the whole list against the map first. If a later request of any list still fails, it says which names were done.

A later operator tester, a model, got the same from a list that ended with a removed machine. That is now checked first too.

**Tests.** `Commands.ADrainOfEverythingDrainsNothing` and `waiting.a_list_that_names_a_removed_machine_changes_no_other`.
