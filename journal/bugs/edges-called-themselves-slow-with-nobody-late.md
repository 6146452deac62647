# Edges called themselves slow with nobody late

Not a bug. The lead developer, a model, saw it with 140 viewers of real video on six edges, over BBR. Edges were `slow` in 75 to 140 of 220 looks, and suspicion fell on the
change that starts each burst small.

**What was checked.** `slow` means that the slowest 1% wait over 300 ms for their segment to leave. An edge with 20 to 44 viewers goes by its slowest one. Two runs were played side by side on shared cores:

| Send window | Looks that said `slow`, of 228 | Head of the answer, at the viewer: median | Slowest 1% | Late |
|---|---|---|---|---|
| As it is | 90 | 190 ms | 683 ms | 0 |
| 64 MB from the start, so that nothing waits for it | 38 | 189 ms | 643 ms | 0 |

So the word is true, and viewers wait about as long without the window. No look blamed the network. The count swings because most bursts end near 300 ms. Earlier runs had 13, 20 and 74 with that change, and 19 without it.
By reading, segments of this size do not start small.
