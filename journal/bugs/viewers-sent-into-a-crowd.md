# Viewers were sent to an edge whose accept queue a crowd had filled

**Found by** the overload tester, a model.

**How it showed.** 4,800 people came within 3 s to three HTTPS edges with a tenth of a core each. 44 to 349 segments were late, 20 to 40 s later.

**Cause.** Once one edge was full it spilled joins to the others, which still had slots. Those viewers needed a new connection, and waited for
seconds behind the crowd's handshakes. The late segments began in the same second as the spills.

**Fix.** An edge whose callers have waited for 500 ms takes no join or move from another machine. It still takes joins that have reached it.

**Options.**

| Variant | Admitted of 5,400 | Late |
|---|---|---|
| No joins while the loop is 90% busy | 914 | 0 |
| No joins while it is that busy and handshakes lag in the process | 3,267 | 331. The queue is in the kernel, where that lag does not see it. |
| The same with an accept queue a third as long | 3,531 | 428 |
| No joins at all while callers wait | 1,112 to 1,673 | 0 |
| None from other machines. **Kept.** | 2,940 | 0 |

A player that joins at one name and must then connect to another still waits behind the crowd for its first segment.

**Test.** `starvation.nobody_is_sent_to_a_machine_that_a_crowd_keeps_from_accepting_connections`.
