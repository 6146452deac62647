# A standby's connection is used without an alarm

## The problem

When 40,000 viewers on ten cores lost their connections together, [over a thousand segments were late](cheaper-handshakes.md#everyone-reconnects). We had concluded that the work did not fit.
Counting the connections showed that much of it was needless: 18,400 viewers made 36,000 in five seconds.

Half of them had our own player, which already held a connection to the very edge that it dialled. It could not use that one, because HTTP/1.1 answers in order and the standby was still held. No alarm came, as its own edge was well.
Its new handshake then waited, so it hedged on another. Stock players waited behind both, gave up after 800 ms, and dialled again.

## Options

| Option | Verdict |
|---|---|
| Admission keeps time for everyone's handshake | [Rejected before](cheaper-handshakes.md#everyone-reconnects). It refuses most of a rush that fits. |
| Another allocator, since `malloc` and `free` are 13% of the storm | Not tried again. [Two gained 3% of a join](roofline.md#wake-ups-tickets-and-the-allocator). |
| The player dials its own edge again | It still needs a handshake, and a resumed one costs five sixths of a cold one. |
| Our own player speaks HTTP/2, as a browser does | It needs a second client, and twice the edge's memory for each connection. |
| **The request is pipelined, and the edge then answers the standby with 204** | Built. It is three lines in the server. |

The player no longer waits for an alarm after its connection breaks. A viewer who is redirected to its standby's edge swaps its two connections, where it had made a new one.
A hedge that only a timer caused still leaves the standby alone, since it would lose the alarm. An edge of 0.5.0 serves the pipelined request only after its alarm, and if none comes the player hedges.

## Results

This is half of `all-reconnect` on Zen 5, over loopback: five edges of 4,000 viewers, which share four cores with the origins. Six more cores played the viewers, and the host's others were busy. Each row is one run.

| Build | Seed | Late | Plain | Hedges | Connections in 5 s |
|---|---|---|---|---|---|
| 6f53dc09. It had admitted 18,400, and the viewers' loops lagged. | 14 | 3,358 | 2,679 | 7,035 | 36,170 |
| With pipelining | 14 | 0 | 0 | 5 | 17,029 |
| 6f53dc09 | 9502 | 336 | 2,119 | 2,125 | 27,786 |
| With pipelining | 9502 | 0 | 0 | 2 | 13,184 |
| 1d2fdca1, changed so that the fault breaks standbys too | 14 | **2,207** | 5,232 | 6,576 | 31,833 |

**The gain needs the standby to survive.** A rehearsal's `reconnect` has always broken only the connection that carries video, as a restarted proxy would. A change of the viewer's own address breaks both, and that still does not fit.
The last row has `hedger_.close()` added to `viewer::lose_connection`. `handshake_storm_test.cpp` now passes its old expected failure, and has this harsher case as its new one.

## Where the storm's time goes now

This is `perf` on the four cores, for 3.5 s of the second row's storm.

| Part | Of the busy time |
|---|---|
| OpenSSL, on the loop | 28% |
| Our own code. Merging the ledger is 2.3%, and passes over the viewers 1.1%. | 23% |
| The kernel | 20% |
| libc, mostly allocating | 14% |
| etcd | 4% |
| Compositing | 3% |

The floor for a cold handshake is [105 µs of arithmetic](cheaper-handshakes.md#the-floor) on this processor, or 0.4 s for 4,000. So the harsher case might fit with a TLS library that was near that floor.

## At full size

These are all the runs of b957b47f, on an idle VM of 32 Zen 3 vCPUs, with the nodes' disks in memory. Ten edges of one thread and the origins had ten cores, and 40,000 viewers had the other 22.

| Scenario | Seed | Admitted before the fault | Late | Plain | Headline, ms | Connections in 5 s |
|---|---|---|---|---|---|---|
| `all-reconnect` | 9511 | 39,999 | 0 | 15 | 186 | 25,878 |
| | 9512 | 39,017 | 0 | 11 | 183 | 30,897 |
| | 9513 | 37,438 | 0 | 0 | 171 | 30,603 |
| `big-site-lost` | 9511 | **32,721** | 0 | 0 | 122 | 18,183 |

`big-site-lost`'s displaced viewers waited at most 283 ms. It admitted fewer than [an earlier run's 35,247](cheaper-handshakes.md), on another VM, and we cannot say whether the code or the host made the difference.
Five sites keep room for the loss of two. To admit all, a core must serve 6,667 viewers and make 1,600 handshakes within 1.8 s. At about 0.5 ms each, those handshakes are nearly half of that.
