# With real video, edges filled a shared link past 100% in three ways

Partly open.

**Found by** the fourth viewers' tester, a model.

**How it showed.** Three sites sent 3 Mbit/s video through one link that carries 32 viewers, and 48 came over 70 s. No segment waited in an edge, so
only downloads could show the link.

| Case | Cause | Admitted, and late | With the fix |
|---|---|---|---|
| Every join went to one site | It spilled to edges whose viewers had never been quicker, and told them nothing. | 35, and 379 of 897 | 19 to 21 in three runs, and 0 |
| Viewers had lines of 6 Mbit/s | Downloads of 1.1 s had to take half as long again, and by then the link was full. | 34, and 403 of 884 | 23, and 0 |
| Three matches were out of step | One burst was compared with the whole period. | 36, and 338 of 921 | 26, and 0 |

**Fix.**
1. An edge that downloads make full reports how many viewers too many it has. While the others' sum is negative, an edge takes its own slow downloads for shared.
   It goes by their median. By the fastest quarter, which were newcomers' first, three runs admitted 24, 30 and 35, the last with 367 late.
   That still admitted 23, 25 and 31, probably since the first edge's window gave way and the last one's downloads were quick. So an edge whose own link is a quarter
   over its limit spills no more joins, and refers them to other edges.
2. 200 ms more than their best counts as slowed, however long that best is.
3. Once downloads have slowed by 100 ms, the link's speed is what they reach together for the fastest quarter of their bytes. All bytes of the last 6 s
   count against that.

**Options, from reading.** The time for which any download is under way would count stock players' lone downloads, and slow lines. An edge's own
best, in place of each connection's, would call it full once its fast viewers had left.

The limit cannot replace that last rule. An edge at its limit still sends joins on, and the edges that take them have measured nothing.

**Cost.** An edge whose median viewer needs over 0.8 s a segment refuses joins while another edge is over its link's limit, even on another link.
[That is now narrower](a-few-slow-lines-closed-the-network.md).

**What remains.** About 20 should be admitted. With several matches, two edges stopped at 22 in all, and the third took four to six more. Probably it had more of the link
in one match's bursts, and took that for its speed: `shared_downloads.known_issue_an_uneven_share_of_several_matches_makes_the_link_look_emptier`.
The independent check's `quotas` also admits over 80% of its link, with or without these fixes, and then has up to 3% of its crowd's segments late on a busy host.

**Tests.** `shared_downloads.*`.
