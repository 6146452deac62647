# Rare results of earlier rehearsals whose causes were not shown

No cause is known to remain, but none of these runs can be repeated as it was.

| What was seen | What is known now |
|---|---|
| [One surge in about 45](../load-controller.md) collapsed and did not recover. | A simulated crowd of twice what fits, with the real player, was played 96 times each over 2, 4 and 8 s. Nobody was behind after 18 s in any of the 288 runs, and the worst had 146 late. Before [the second fix for crowds](sudden-crowd-downloads-and-silent-site.md), 2 runs of 24 over 4 s had 674 and 1,247 late, and in one an edge of 600 kept viewers behind for over 8 s. That may be the same fault. |
| 1,000 edges on one host had 103 late in one run, and 214,430 in another. [The whole final](../the-final-over-a-network.md) had 250,715. | Neither was played again. Hedges do feed lateness on a loop that is nearly full: [a backlog that fitted](sudden-squeeze-and-long-backlog.md#a-stalled-encoders-backlog-on-slow-hosts) was late for that reason. And a busy host alone [makes thousands late](no-processor-left-for-a-lost-site.md#on-a-busy-host). Which of them it was is not known. |
| An edge [lowered a rendition at "137% full"](../rehearsing-real-video.md) while ten other clusters started on its host. | Any wait for a new window then counted as the link's speed, which [is mended](window-cut-with-a-small-real-audience.md). By reading, that fits a start. A host so busy that it holds up most viewers' packets still looks like a full link. |
