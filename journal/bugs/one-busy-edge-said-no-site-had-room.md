# One edge in trouble told joiners that no site had room

**Found by** the overload tester, a model.

**How it showed.** One site's link shrank, and the other two were empty. 19 of 40 joins got "No site has room", with no other `edges`.

**Cause.** A join waits while the edge that received it is too busy. After 500 ms it was refused with nobody asked, in the words for a full network.
Heavy loss on the link made every join wait.

**Fix.** Loss no longer holds joins, so they are searched for elsewhere. A join that is refused unasked gets other `edges`, if by the last reports
any machine has room. Its `Retry-After` is spread out as for a full network.

**Options.** Searching for an overdue join would spend the time of a loop that has none. Listing `edges` after any failed search would send a
crowd round a full network on stale reports.

**Test.** `starvation.a_machine_with_no_time_for_a_join_does_not_say_that_no_site_has_room`.
