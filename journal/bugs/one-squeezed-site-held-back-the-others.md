# One squeezed site held back joins at sites that had room

Three sites have no stated link rates. The first one's link shrinks under its 300 viewers, and 40 more join there. In three runs, 4, 4 and 3 were told that no site has room,
although a join sent straight to either other site succeeded. The fault came with [admission by arithmetic](../known-capacity.md).

**Cause.** While others are full, an edge that has met no queue may grow by only 80 viewers a period. A trace of the limits showed two things wrong with that.

- The squeezed site's own viewers used up the allowance. The other sites had 75 and 74 of them, against a limit of 80.
- The allowance is a pace, but it was reported as the edge's limit. An edge with 111 viewers and room for 3,400 reported a limit of 191. A full network spills freely only to edges that are well under their limits.

**Fix.** Only joins count against the allowance, and the limit is the true one until they have used it up. Two runs then refused none of 40, and the seeded crowds behind a shared bottleneck still pass.
`shared_downloads_test.cpp` has the case.

**Not built.** The first idea was to lift the rule once an edge had sent two bursts without meeting a queue. The trace ruled that out, since the edges were tightest in the first period.
