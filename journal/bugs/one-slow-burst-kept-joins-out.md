# One slow burst elsewhere made an edge with a full link say that no site had room

**Found by** a developer, a model, in reruns of the overload tester's script for [one edge in trouble](one-busy-edge-said-no-site-had-room.md).

**How it showed.** One site's link shrank, and the other two had 5,000 free slots each. In two runs of seven, 4 and 13 of 40 joins got "No site has room".

**Cause.** An edge whose link is full gives joins only to sites that take optional moves, or that are late and so have measured their limit. One slow burst
stops optional moves for three periods, and it takes three to be late. A site between the two was never asked.

**Fix.** The search ends by asking sites that report room under their bound, at most 16 times a second. That is the allowance for doubting reports,
so a crowd still cannot fall on the last site to notice a shared bottleneck.

**Options.** Doubting the reports as well asked an edge's own full site again, which admitted 11 where
`thin_links.room_on_one_is_not_filled_while_the_others_have_more_than_that_too_many` allows 9.

**Test.** `joins.leave_a_full_link_for_a_site_that_has_had_one_slow_burst_but_not_as_a_crowd`.
