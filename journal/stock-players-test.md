# Why the stock players' test failed now and then

`tests/web/real_video.test.js` had passed 19 runs of 20, and the one failure's output was lost.

| Code | Conditions, on a 32-core host with a load of 35 to 100 | Passed | Failures |
|---|---|---|---|
| c6a7c8c | Any core | 36 of 36 | |
| c6a7c8c | Two tests on the same two cores | 0 of 6 | ffmpeg's decoding errors |
| c6a7c8c | One test on two cores | 5 of 5 | |
| d48c3ec | One test on two cores | 9 of 12 | A dark blue where the sponsor should be, for one segment |
| With patient edges | One test on two cores | 20 of 20 | |
| With patient edges | Two tests on the same two cores | 3 of 6 | A rung of the wrong size (2), and the old sponsor after the new (1) |
| e86d800 | Two tests on the same two cores | 4 of 8 | The picture stood still for 1.1 to 12.6 s |
| e86d800 and 87c16de | One test on two cores | 16 of 16 | |
| 7d864fa, and just before | Any of 16 cores | 6 of 7 | The host's disk filled, and etcd exited |

**The dark blue was a plain segment.** A stock player asks for segments that are seconds old, and an edge gives their composites 500 ms.
An edge that shares two cores with three browsers can miss that, and then it sends plain, as promise 4 says it should. The test was
asserting speed without saying so. This is most likely the first failure too, since a commit of that hour added the colour to its message.

| Option | Outcome |
|---|---|
| Accept plain in the test | It would pass a player that hardly ever showed a sponsor. |
| **Give the test's nodes longer deadlines, and accept no plain** | Chosen, for the four tests that judge pictures. I first gave them to all, and a review put the player's fault tests back on the defaults. |

**The decoding errors and the wrong sizes were late tracks.** A starved origin verifies a rung for more than 1.5 s, and seals without the
next one. The errors were the product's fault, and are [mended](rehearsing-real-video.md#what-it-found). The wait is now a tunable, which the
tests raise.

**The old sponsor after the new** was seen once, in hls.js, in a run with a replaced track. I did not find out why. A player that fetches one
buffered segment again would do it, and no promise forbids that. The test had demanded one change of sponsor, at any time. It now
demands the old sponsor until the change is sent, and the new one in everything fetched 4 s after it was confirmed, which it did not check before.

The SRT port was found by opening a socket and closing it, so another test could have taken it. It is now a fixed port on the cluster's own address.

The test still fails if a picture stands still for a second. With less than one core it does, since three browsers and a live encoder then fall behind.
It runs alone in CI. The other six tests that start a cluster passed on two busy cores: 10 runs of 10 on the defaults, and 20 of 20 with patient nodes.
