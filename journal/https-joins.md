# What a join costs over HTTPS

## The problem

A viewer opens up to three connections as it joins: one for the join, one to its own machine and one for its standby. In the benchmark that cost the server 1.9 ms and the load
generator 6 ms, and the goal of 1,500 joins a second at a site had never been measured.

## Where a handshake's time goes

`experiments/handshake_cost` runs both ends in memory, with OpenSSL 3.0.19, a P-256 certificate and X25519. By callgrind, a resumed handshake is 5 million instructions for both
ends together: making the two ephemeral keys 24%, the key agreement 20%, the key schedule 20%, and the ticket 5% to issue. Most of the rest is OpenSSL 3.0 looking up algorithms by name, and allocating.
A full handshake adds 3.9 million, nearly all at the client: 1.5 to decode the certificate and 1.7 to check two signatures.

| Three runs each, in turn, on a noisy VM | Before (c6a7c8c) | After (b58ca02) |
|---|---|---|
| Server, full handshake, µs | 311, 359, 369 | 244, 340, 221 |
| Server, resumed | 368, 336, 229 | 317, 208, 207 |
| Client, full | 700, 759, 802 | 524, 748, 477 |
| Client, resumed | 335, 304, 208 | 271, 177, 174 |
| An idle connection's memory at the server, KB | 31 | 14 |
| At the client, after a full handshake | 36 | 19 |

**We expected resumption to be the server's saving. It is not:** a P-256 signature costs about what opening a ticket does. It halves the client's cost.

| Tried or considered | Result |
|---|---|
| Free OpenSSL's buffers after a ticket | Kept. A ticket made OpenSSL take 16 KB for each direction, and it freed only the one that it used. An idle connection kept the other. |
| AES-128 with SHA-256 first, and no search for more of the chain | Kept. |
| P-256 for the key exchange | No faster, and 3.5 KB more a connection. |
| Resuming without a key exchange | It would save 44%, and give up forward secrecy against anyone who gets the cluster's `session_key`. Not built. |
| Resuming at a host that the first certificate does not name | RFC 8446 forbids it. One certificate for all edges has the same effect, and the deployment guide now says so. |
| `Touchline-Age` | Kept. A new viewer makes one extra request, where it made 3.7. |

So memory halved, and a handshake's time fell by 10 to 25%, which is near the noise. What is left is the key exchange and OpenSSL 3.0 itself.

## The load generator

With 1,080 joins a second on 8 busy cores, `silent.toml` had 187,508 late segments, nearly all before its first fault. Viewers were up to 12 s behind, though each request took under 200 ms.
A worker's turn read up to 256 sockets, mostly handshakes, and then sent 16 requests. Now a request that has waited 300 ms goes at once, and a standby is not opened while requests are
queueing. The next run, on an 8-vCPU VM, had none late. That was another machine, so it does not show how much of the gain is the change.

## A full site

One site of 25 edges with one thread each, on 18 VMs of 2 vCPUs, at cost 1,000. Viewers were on six other VMs, 30 ms away. Each host had its own certificate, so
every handshake was full, as a browser's are. From 15,000 viewers, 1,500 joined each second for 20 s. The build is e0faa1a.

| Slowest 1% of those watching, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 15,000, nobody joining | 157 | 192 | 175 |
| Joining, as the site reaches 30,000 | 229 | 262 | 276 |
| Joining, as it reaches 45,000 | 344 | 342 | 351 |
| 45,000, nobody joining | 314 to 332 | 337, and then over 1% plain | 327 to 337 |
| A join's own time: median, and slowest 1% | 105, 485 | 107, 501 | 105, 514 |

On 71be38d three more runs gave 205, 230 and 219 ms at 30,000, and headlines of 311, 315 and 297 ms for the whole run.

No join was refused, no video was late and the totals were exact. So the goal is met up to a full site's 30,000. At 45,000 these hosts are at or over 300 ms with no joins at all, and the joins
add about 20 ms. Seven of the hosts ran two edges each.
