# Benchmarking HD

## The problem

`make bench` played only 4 KB stand-ins, where a request and a composite are the whole cost. With 1.5 MB a viewer the cost is in the bytes, and nothing measured that beside a peer.

## What is compared

The product plays real 1080p with each viewer's own overlay in the picture, from one edge. Its origins decode what they are sent, so they run on the viewers' cores.
The other servers cannot splice. They send everyone one stand-in of the same size, and the lean server adds each viewer's box and receipt. So the product is charged for drawing, and they are not.

| Question | Options | Chosen |
|---|---|---|
| Whose processor time? | Each process's own leaves out timers and interrupts, which is where a paced socket sends from. The kernel's count of a core's work is sampled at ticks. | Wall time less the core's idle and stolen time, which are exact |
| How does h2o hold a request? | Debian's 2.2.5 cannot wait for a file. | A backend on other cores holds it, and names the file with `X-Reproxy-URL`. h2o pays for one small proxied request a viewer. |
| How does a viewer get a line? | This kernel has no `netem` or `fq`. A shaper class for each viewer would be charged to the server's core. A reader that is slow still lets the sender write 64 KB at a time. | The kernel paces each of the server's sockets. A preloaded library sets that, so it works for any server, and stops the product from lifting it. |
| A stand-in for each combination? | The stand-in compositor copies and hashes the whole base for each, which real splicing does not. | One combination for the peers |

Processor time is compared on one audience, 300 viewers a core, since the product's drawing is a fixed cost that a larger audience would hide.

## Tunings

One run each, at 300 viewers on one core, while the machine's other cores were compiling.

| | µs a MB |
|---|---|
| h2o, TLS 1.3, which is picotls | 1,072 |
| h2o, TLS 1.2, which is OpenSSL | 918 |
| nginx | 1,244 |
| nginx with `ssl_buffer_size 256k` | 1,431 |
| The lean server | 375 |
| The product, before any work on its send path | 825 |

Both peers use Debian's OpenSSL 3.0, whose AES-GCM lacks the wide instructions that the product's and the lean server's cipher has. That is part of their gap.
