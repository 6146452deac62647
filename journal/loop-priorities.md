# Whose turn it is on the loop

## The problem

The loop had two kinds of socket, peers and viewers, and one queue of timers. Everything else about order was a constant in some
caller. New TLS connections shared a queue with the requests of viewers who were watching, and 12,000 at once had collapsed a core.

## Options

| Rule | Verdict |
|---|---|
| Strict priority | A machine that never finishes writing never reads, and never repairs. |
| Weighted fair queueing | Reading would take its share of every burst, and so lengthen it by that share. [burst-order.md](burst-order.md) found that writes should go first. |
| **Strict, with a minimum share once a class has waited 200 ms** | A normal burst runs as before, and overload starves nothing. |

The first two were reasoned about, not built. The rule is `util::priority_arbiter`, which has no clock, so the real loop and the
simulated one share it. Peers keep an epoll instance of their own: in one shared instance a heartbeat's event would be behind
thousands of viewers' in the kernel's list.

Requests that cannot wait were later [put ahead of the writes](first-slow-burst.md).

## Handshakes

`experiments/handshake_storm` sends 12,000 client hellos at once to an edge on one core (RSA-2048, loopback), while a connected
client makes a request every 20 ms. One run each on a busy 32-vCPU VM, so only the orders of magnitude count.

| | The connected client's wait: median | Longest | All hellos dealt with in |
|---|---|---|---|
| a79dc75 | 4,693 ms | 5,406 ms | 9.4 s |
| Handshakes as a class below reads | 2 ms | 253 ms | 9.8 s |

The handshakes take as long as they did; they only stop being in anyone else's way. What shortens them is resumption. Ticket keys
are an HMAC of the hour under a cluster secret, so edges agree without a message. The price is forward secrecy for TLS 1.2 against
someone who has that secret. Keys that origins hand out and forget would mend that, but would make failover depend on the origins.

Two things in OpenSSL had to be worked round. It marks a session as not resumable when its connection ends without a goodbye, which
is exactly the failover case, so the client keeps copies. And it does not check the host name when it resumes, so the client does.

## The cost on the hot path

`strace -c` of one edge with 750 viewers for 8 s, in which it sent about 2,600 segments:

| | `sendmsg` | `recvfrom` | `getsockopt` | `ioctl` | `epoll_wait` |
|---|---|---|---|---|---|
| a79dc75 | 2,596 | 2,621 | 2,406 | 0 | 1,592 |
| With classes and the drain meter | 2,601 | 2,629 | 2,469 | 240 | 2,003 |

A viewer still costs one read and one write. The `ioctl`s are the drain meter's samples, about 64 a burst whatever the audience.

## A clock that leaves out stalls

A turn counts for at most 50 ms, and a wait for at most what was planned. A freeze that falls inside a planned wait cannot be seen,
so an idle loop wakes every 100 ms. The server's own time limits use this clock too: before, a process that woke from 10 s of
freeze answered 408 to uploads that had long been complete in its sockets, since timers run before clients are read.

## The classes in 0.4.0

One thread runs each node's logic. The first class that has work goes next, 2 ms at a time. A class that has had work
waiting for 200 ms also gets its minimum share of the thread until it has caught up.

| Class | Minimum share |
|---|---|
| Messages from other nodes, and most timers | Served between any two slices of the others |
| Reading requests that cannot wait: stock players', and a connection's first | 10% |
| Writing answers | 20% |
| Starting and finishing composites | 10% |
| Reading other requests | 20% |
| Opening and closing connections, and TLS handshakes | 5% |
| Upkeep | 5% |

So a crowd of new HTTPS viewers waits for those who are watching. A handshake whose client has hung up is skipped.
