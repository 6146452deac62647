# A socket is given what it has room for, by whichever thread is free

**The problem.** With 1080p, a core's cost for each megabyte was 1.45 times the lean server's. Write threads made only a response's first write. On a real line that is a small part
of it, and the one loop encrypted all the rest. Each write was 64 KB, and a full socket left up to that much ciphertext in the edge's memory.

## What changed

| Change | Why this way |
|---|---|
| A write is up to 256 KB, and no more than the socket has room for | A fixed 256 KB would leave that much ciphertext with each slow reader. Asking costs three system calls, so only bodies of over 64 KB ask. A full socket is still offered one record, since only a refusal makes the kernel report room again. |
| A full socket that has room again is lent to a write thread | It is the loan that a first write already used. The loop still takes each event, and keeps every time limit. |
| A batch of 128 KB or more wakes a thread | Sockets free up a few at a time, so the old rule, 64 responses or 2 MB, would have kept them all on the loop. |

**Cheaper descriptors were not worth building.** In a profile of 500 viewers in parts, making them took 0.1% of the edge's time. The kernel took 61%, the cipher 11%, our own code on the loop 10%, with no function over
0.3%, and the allocator 4%. With whole segments and 300 viewers, drawing bands took 13%. That is a fixed cost for each segment, and the lean server has none of it.

## Measured

`touchline_bench --hd --limit-ms 2000` ran before and after, in turn, on AMD EPYC vCPUs of a host whose other cores were busy. The load controller was still that of 0.5.0, which sent some segments plain in every run of the product.
Figures are µs a MB. The lean server writes through the same code, and is the build from after.

| One core | Before | After | Lean server |
|---|---|---|---|
| Loopback, 1,000 viewers | 897, 719, 765 | 631, 723, 753 | 444, 431, 504 |
| Lines of 50 Mbit/s, 500 viewers | 2,182, 2,009, 1,739 | 1,992, 2,072, 2,925 | 2,491, 3,451, 2,373 |

On loopback the median fell by 5%, which is inside the noise. **The goal of 15% above the lean server is missed:** it is about 60% above. On those lines both servers had late segments, and
nothing can be told between before and after. The changes were measured only together.

An edge of four cores, where the write threads matter, was not measured, nor was memory for each viewer.
[Later runs on an idle machine](hd-beside-other-servers.md) have both, and a much smaller gap to the lean server.
