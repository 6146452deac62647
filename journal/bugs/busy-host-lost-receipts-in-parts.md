# On a busy host, a player of parts lost 2 of 29 receipts

**Found by** a model's script that drains an edge under stock hls.js, with bands and seven parts. It showed once, and left no record of the answers.

**The guess** was the rule that a plain part forfeits its segment's receipt.

**What was tried.** The script was given a record of every answer.

| Condition | Runs | Receipts lost |
|---|---|---|
| The whole story on one or two busy cores | 3 | None of 87 |
| Every edge frozen for 0.6, 1.3 or 2.2 s, nine times | 3 | None of 87 |
| Edges and origins frozen for 0.9 to 1.8 s, nine times | 5, of which hls.js gave up in 2 | 2 of 87 |

One of those two bears the guess out. hls.js had 503 for a playlist, and started the segment again at another site. That edge had drawn no bands yet, and the segment was nearly
overdue, so its first part came plain. In the other, hls.js never fetched the last part. Neither segment showed its sponsor throughout, so both were right to earn nothing.

**What was wrong all the same.** A later part only repeats the bands that the player has. Sending it plain saves nothing, and costs a redraw and the receipt. Yet an edge did so when it was short of
processor, or its compositing thread was late. Such a part is now joined on the loop, and is never given up.

**Options.** A receipt for a segment that was partly plain would bill a sponsor for time in which it was not shown.

**Test.** `streaming.a_part_that_only_repeats_its_bands_is_never_plain`.
