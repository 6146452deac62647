# Slowed edges were still late now and then

Three edges have 2,000 viewers each, with the simplest player, and then keep only a tenth of their cores for 16 s. Plain video fits in that. At 7b7c7f18, the first run had 450 late segments.

I took it for a regression, since [seven changes](plain-with-time-to-spare.md) had just made edges slower to send plain video. Each got a switch, and up to six runs played at once on 32 cores, at first beside other tests.

| Build | Runs with late video | Late segments in those |
|---|---|---|
| df6ae070, before the changes | 5 of 15 | 43 to 1,252 |
| The parent of bc451263, which has most of them | 1 of 6 | 745 |
| bc451263 | 4 of 6 | 8 to 718 |
| 7b7c7f18 | 3 of 7 | 47 to 683 |
| The same, sharing its cores with a test of 250 matches | 2 of 2 | 12,854 and 22,332 |
| With between one and five of the changes switched off | 15 of 30 | 63 to 2,029 |
| With all seven switched off | 4 of 15 | 27 to 797 |

The first six runs with everything off were clean, as were eight of the old build's first nine, which seemed to prove it. More runs did not bear that out: the old build is late too, and no switch cures it.
The changes may make it more frequent, at 22 of 43 against 10 of 36, but the builds did not meet the same load on the host. Nothing was reverted, and a trace later showed [the causes, which are mended](../plain-by-deadline.md).
