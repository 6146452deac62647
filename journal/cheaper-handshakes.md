# What a handshake must cost, and which storms fit

## The problem

After [the first attempt](cheaper-joins.md), a join cost no less, and handshakes still made video late: 27,999 segments when 40,000 viewers reconnected, and thousands when a site was lost at 12,000 viewers an edge.

| Goal | Result |
|---|---|
| 12,000 joins an edge in 20 s on two cores, with none refused and first segments within 1 s | Met on loopback, but for one refusal in one run of three. Missed across a network. |
| `big-site-lost`: none late, and a wait under 1 s | Met in one run, in which 35,247 of 40,000 were admitted |
| `all-reconnect`: none late | Missed here, with 1,077 to 1,674, and [met later](pipelined-standbys.md) |
| A site lost just after those 12,000 joins: none late | **Missed,** narrowly on loopback |
| Half of 0.5.0's CPU for a join | **Missed:** it is the same |

The storms below were played over loopback, with the nodes' disks in memory and a limit of 20,000 files. "Zen 3" is an idle VM with 32 vCPUs. "Zen 5" is 12 vCPUs of a VM whose others were busy.

## The floor

A server makes a key and agrees one for every handshake, and signs for a cold one. By `openssl speed` on Zen 5, an X25519 operation takes 41 µs and a P-256 signature 25. Making a key takes as long as agreeing one.
So the floor is **about 80 µs for a resumed handshake, and 105 for a cold one.** We had 250 to 320 for a resumed one, in memory.

| Part of a resumed handshake, by `perf` | |
|---|---|
| Making and agreeing the key | 35% |
| Deriving about 20 values. Hashing is a seventh of that, and the rest is OpenSSL 3.0 looking up and allocating. | 22% |
| Printing the key log, from which we took the traffic secrets. It calls `sprintf` for each byte. | 8% |
| Walking OpenSSL's table of names, for each new key | 6% |
| Parsing, records, and more lookups | 29% |

**Our players resume less than we thought.** A session is offered only to a host that its certificate names, and the cluster's own authority gives each host its own.
So in every rehearsal, standbys and failovers have been cold. [One certificate for all edges](../docs/deploying.md#https-and-public-names) saves the server a sixth, and the client over half.

## What was tried

| Change | Its gain alone | Kept |
|---|---|---|
| An OpenSSL provider derives those values with an HMAC that it keeps ready, and shows us the secrets (`io/tls_kdf.h`) | See the next table | Yes |
| The same with an HMAC of our own, over OpenSSL's hashes (ee8f14f6) | A resumed handshake took 173 to 254 µs on Zen 5, against 184 to 313 | No. We write no primitives. |
| No ticket is made while handshakes wait | Tickets were 5 to 9% of a storm's profile | Yes |
| One pass over the slots for each wave of displaced viewers, and not four | The passes were 14% of the loop after a loss at 12,000 viewers, and three fifths of that went | Yes |
| [Players dial less when a site is lost](bugs/players-dialled-without-need.md) | See below | Yes |
| An edge with two cores takes 400 standbys a second, and not 200 | See below | Yes |
| Making keys and signatures' nonces ahead, in spare time | At most 12% of a storm, and nothing of a join | Not built. It needs key management of our own. |
| Reusing a key for a second, or resuming with no key exchange | 18% or 35% of a handshake | Not built. Both weaken forward secrecy. |
| A player whose connection breaks dials its own edge again | It would resume, and need no takeover | Not built. Rehearsals' `reconnect` sends everyone to a fallback, and fault cases rely on that. |

| `experiments/handshake_cost` on Zen 3, in turn, µs | 0.5.0 | With the provider |
|---|---|---|
| Server, cold | 397, 360, 337 | 311, 473, 316 |
| Server, resumed | 339, 349, 335 | 263, 401, 280 |
| Client, cold | 774, 704, 659 | 653, 963, 653 |

The host was very busy during each second run. A handshake is still over twice its floor, and what is left is spread through OpenSSL. No other library was tried.

## Everyone reconnects

These are on Zen 3, with ten cores for ten edges and the origins, at 3f537e34.

| Seed | Late | Plain | Admitted | Seconds that the vCPUs waited for their host, with the trials beside it |
|---|---|---|---|---|
| 14 | 1,674 | 40 | 40,000 | 78 |
| 9302 | 1,077 | 0 | 39,925 | 307 |
| 9303 | 1,666 | 8 | 40,000 | 12 |

The run with 27,999 was on a busy host, so that fall is not all ours. On Zen 5, five edges of 4,000 viewers had 773 late before and 8 after with a core each, and 15,668 and 8,713 on only three cores. Each is one run.

**The work does not fit.** An arrival costs an edge about 0.58 ms, with its takeover and the connections that were given up. So 4,000 take 2.3 s, beside 0.4 to 0.6 s of usual work in each second.
The loops are full for over 4 s. Handshakes are 40% of that time, other nodes' messages and timers 22%, and accepting and closing 10%. The late viewers that we looked at are stock players, which give up after 800 ms and had done so twice.

Admission could keep time for this. It would then stop at about 2,500 viewers a core, and refuse most of [a rush of 7,000](known-capacity.md) that fits, for the sake of a rare event. We chose not to.
In simulation at that cost, 2,000 of our own players a core can all reconnect, and 4,000 cannot (`handshake_storm_test.cpp`). An operator who must survive it can set `capacity`.

Admission does keep time for a lost site's stock players. `big-site-lost` had none late, and its displaced viewers waited at most 480 ms.

## 12,000 viewers an edge

This is `scenarios/load/lost-after-kickoff.toml` on Zen 5, with six cores for the servers and six for the viewers. Each row is one run. In all of them every viewer of the surge got in,
none was refused before the loss, and 99% of first segments took under 350 ms. After the loss, about 230 joins were refused.

| Build | Late | Connections in the 2 s after the loss | An edge's CPU, s |
|---|---|---|---|
| df6ae070 | 3,947 | 23,634 | 29.5 |
| Cheaper handshakes, and standbys spread after a loss | 3,315 | 21,189 | 28.1 |
| That, with 400 standbys a second | 3,016 | 12,331 | 33.1 |
| With hedges kept and one pass over the slots, at 200 a second | 289 | 13,113 | 29.7 |
| **The same at 400 a second** | 2 | 9,394 | 31.8 |

On two new seeds the last build had 0 and 1 late, and 99% of first segments took at most 339 and 554 ms. The second refused one join before the loss. Displaced viewers still waited up to 1.9 s.

The last rows also have other changes that were made meanwhile. We had blamed the missing standbys, but more of them gained nothing until players stopped throwing them away.
The quicker pace costs CPU during the surge, which an edge that is over half busy still avoids by putting standbys off for 15 s.

Viewers with no standby yet, and those for whom an edge has no file, still need a handshake that admission does not count. Counting it would stop a rush at about 4,900 viewers a core.

With only four cores for the viewers, which were then full, one more seed had 5,069 late at 6f53dc09, 4,588 with [pipelined standbys](pipelined-standbys.md), and 5,149 at c98fb3fe.
So pipelining changes nothing here, and these runs cannot tell the edges' share from the viewers'. In the last one's storm, passes over the viewers were the largest function, at 5% of the servers' time.

## A join's CPU

`bench/viewer_cost.py --viewers 2000 --seconds 6` on Zen 5, in turn, gave 1,498, 1,575 and 1,529 µs for 0.5.0, and 1,542, 1,572 and 1,506 µs now. So the cheaper handshakes only pay for what has been added since.

A join's two cold handshakes are [about a third of it](cheaper-joins.md#where-the-time-goes). Even at their floor, a join would cost about 1,200 µs. The rest is the member's record at three replicas, flushes, sockets and wake-ups, with no large part.
Halving it would mean giving up the standby or the record.

The same command on Zen 3, in turn, on seeds 9511 to 9513:

| µs | 0.5.0 | b957b47f |
|---|---|---|
| A join | 1,670; 1,508; 1,549 | 1,618; 1,415; 1,567 |
| A viewer's period | 88; 79; 90 | 103; 95; 119 |
| A viewer's share of the burst | 38; 36; 39 | 43; 44; 45 |

A watching viewer thus costs more than in 0.5.0. [A later profile](http2.md#did-http11-lose-speed) found handshakes still running in that window, and no difference beyond noise once they had ended.

`perf` on the servers' cores during the joins, at c98fb3fe on Zen 5, gave OpenSSL 30%, the kernel 19%, our own code 19%, libc 15% and etcd 6%. It includes the origins and those who were already watching.
Our largest function, which merges the ledger, had 0.6%. The floor is 210 µs of arithmetic for the two handshakes. One run was discarded, since a thousand other processes had stalled the host's disk.
