# The order of work in a burst

## The problem

When a base arrives, a machine has three kinds of work at once: compositing, writing to viewers, and reading the
requests that those viewers send straight back. Only the first two are in anyone's wait.

## Compositing against writing

Each row is one run of 22 s on an 8-vCPU Zen 5 VM, so differences under about 10% mean nothing. The variants were
local switches, and were not kept: each is a line or two in `src/assembly/workshop.cpp` or `src/edge/node.cpp`.

| Headline, ms | 24 edges and their 28,800 viewers on 8 cores | 4 edges on 4 cores, 38,400 viewers, cost 333 |
|---|---|---|
| **A compositing thread, in 3 ms batches** | **605, 605, 632, 667** | **478** |
| 10 ms batches | 636 | |
| The thread under `SCHED_BATCH` | 625 | |
| Writes first (the thread at nice 10) | 951 | |
| Compositing first (nice -5, 10 ms batches) | 723 | |
| No thread: compositing on the loop | 603; 514 with 10 ms batches | 726 |
| Each edge pinned to a core | 708 | 408 |
| Pinned, and no thread | 2,573 (10 ms batches) | 527 |

We expected writes first to win, since the slowest 1% are the rarest combinations anyway. It was the worst of the
priorities. Compositing on the loop won once and lost badly three times, and one long composite would stop the
heartbeats. Pinning helps when an edge has a core to itself, and hurts when it has not, so it is left to the operator.

## Reading

Reading a request with its acknowledgement costs about as much as writing an answer. So requests are left unread until
the burst is out, for at most 350 ms. At first reading resumed when the machine's own compositing ended, which was too
soon: its site-mates' results were still coming. Deferral also made 204s late; see [full-size.md](full-size.md).

## Where the time goes

By `perf`, in 100 ms slices of the burst, with 4 pinned edges of 9,600 viewers. This was before reading waited for the
whole burst, and before viewers were placed by combination.

| From the base's arrival | Compositing | Kernel sends | Our code, libc and TLS | Kernel receives |
|---|---|---|---|---|
| 80 to 180 ms | 45% | 30% | 13% | under 1% |
| 180 to 280 ms | 43% | 33% | 12% | under 1% |
| 280 to 380 ms | 17% | 40% | 23% | 5% |

Three quarters of a burst is the composite and the kernel's send. In our own share, the largest item was the first
touch of each viewer's request, seat, lease and connection, so these are now fetched for 32 viewers at a time. That
change was not timed on its own. A fifth of a composite is `malloc` and `free` inside OpenSSL. Another allocator would
shrink it, but that would be making the transform cheaper, so we did not try.
