# With large segments, edges did not see that their link was full

**Found by** the overload tester, a model.

**How it showed.** Three sites sent 1.5 MB segments through one link that carries 16 viewers. They admitted 30 to 34, and said that they were on
time while video was 15 s late.

**Cause.** The link was measured only while responses waited for the send window. A few large ones never wait there: they wait in their sockets,
and TCP shares the link out with little queue.

**Fix.** `download_times` keeps each connection's latest download and its best. Joins stop when even the fastest quarter of connections are slow,
and a quarter take half as long again as they have before. A line that was always slow does not do that. The edge's delay then shows the figure.

**Options.**

| Variant | Admitted of 34 | Late |
|---|---|---|
| The fastest quarter's time as the burst's, looked at once a period | 18 | 188 of 338 |
| One and a half times that, looked at four times a period | 12, and then 19 | 0 of 260, and then 193 of 338. One edge won more of the link in a burst, and took the others' joins. |
| The highest of those in 10 s. **Kept.** | 11, 12 and 11 | 0 in all three |

Counting a response as in flight until its last byte was not tried, since one slow reader would hold up everyone. Without the comparison with
their own past, three viewers on slow lines would close an edge.

**Tests.** `own_lines.a_link_that_a_few_large_segments_fill_slows_even_the_fastest` and `download_times_test.*`.
