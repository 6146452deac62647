# The order of work in a burst

## The problem

When a base arrives, a machine has three kinds of work at once: compositing, writing to viewers, and reading the
requests that those viewers send straight back. Only the first two are in anyone's wait.

## Compositing against writing

Each row is one run of 22 s on an 8-vCPU Zen 5 VM, so differences under about 10% mean nothing. The variants were
local switches, and were not kept: each is a line or two in `src/render/render_scheduler.cpp` or `src/edge/node.cpp`.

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

### Writes first, without priorities

A write serves a viewer in 16 µs and a rare composite serves one in 400, so the shortest job first should be the write.
Niceness had failed because it also put compositing behind every other process. So we paused the compositing thread
only while over 100 answers were queued (a patch against e9033c3). Two runs each,
alternating, on 32 Zen 5 vCPUs:

| Headline (median), ms | As it is | Writes first |
|---|---|---|
| 12 cores, 78,000 viewers | 245 (98), 243 (97) | 245 (61), 237 (63) |
| 12 cores, 102,000 viewers | 290 (125), 346 (131) | 437 (84), 449 (83) |
| One site of 25, 30,000 viewers | 102 (40), 94 (37) | 102 (33), 94 (30) |

The median falls by up to a third, and the headline, which we had expected to gain 9%, does not move. Near the limit it
is worse, though a third run there gave 285 ms. The likely cause is that the last viewers are then waiting for a
composite when their `wait` ends, get a 204, and ask again behind everyone else. The headline is the measure, so we left it at first.

### Writes first, again

That verdict was wrong, or true only of that audience. On a faster VM (Zen 5; 215 µs a composite, 7 µs a write) with 170,000
viewers, a profile by time showed compositing over at 190 ms and writes going on until 250. The loop had had half a core while
it shared one with the compositor, and then had to finish alone while other cores were done. And the headline forgives
1% of the viewers, who hold about a fifth of the combinations: that work belongs last. One run each, 12 cores, 200,000 viewers:

| | Headline, ms | Median, ms | Composites a combination |
|---|---|---|---|
| As it was | 278 | 131 to 160 | 1.004 |
| The compositor at nice 19 | 286 | 112 to 133 | 1.094 |
| Paused while over 500 answers are queued | 250 | 88 to 97 | 1.003 |
| **Paused while over 100 are** | **238** | **84 to 90** | 1.001 |
| The same, each edge pinned to a core | 243 | 82 to 93 | 1.003 |

The product needs no count: it pauses whenever a 2 ms slice of writing ends with answers left. It does so only with one
compositing thread, and only while reading is deferred, so that no client can keep it paused. Writes to displaced viewers do not
pause it, or their arrival would make others late.

The cliff that we had blamed was real. A segment whose burst passed 300 ms took 430 to 530, not 320: `wait` ends then, and a viewer who is
told 204 asks again behind every unread request. 204s were already put off while answers were being written, but the tail of a
burst was now compositing. They are now put off for that too, within the same limits, and such a segment takes 300 to 380 ms.

Past 205,000 viewers the file limit needs 24 edges on the 12 cores, and there the makers covered each other in error
([makers.md](makers.md)). Pinning looked like the cure after one run (289 ms against 467), and was not after two more (476 and 466
against 421 and 310), all before the cliff was mended. Sixteen edges did no better than 24.

### Where it did not help, and pinning

On a Zen 3 VM, where a composite costs 400 µs and the audience is a third of that, three alternating searches found no gain:
5,428, 6,360 and 6,000 viewers a core before, and 5,738, 5,665 and 3,625 after, the last on a busy host. Only the median fell, from about
105 to 77 ms. So the first verdict had been right for its hardware. We reproduced it on Zen 5 with `--cost 2000` and 100,000 viewers, and a
profile showed the cores 10 to 16% idle in the first 50 ms. An edge now has one runnable thread at a time, so whenever the kernel
stacks two edges on a core, another core has nothing to do. Seeds 1 and 2:

| 12 edges on 12 cores | Headline, ms | Median, ms |
|---|---|---|
| No pause | 254, 267 | 89, 94 |
| Writes first | 267, 272 | 61, 61 |
| Only while over 3,000 are queued | 290, 267 | 81, 75 |
| Writes first, 10 ms batches | 283, 294 | 84, 85 |
| **Writes first, pinned** | **261, 231** | 54, 53 |
| The same, 10 ms batches | 263, 250 | 80, 75 |

Batches of 1.5 ms did as well as those of 3 (224 and 212 against 222 and 219, pinned, a few minutes later). With two edges a core pinning
lost again: 313 and 345 against 304 and 318. So it is a setting, `pin_edges`, which a rehearsal turns on when it is given exactly a core
for each edge. An edge cannot know that nothing else runs on its cores, so it is off by default.

### Gathering composites for site-mates

A maker writes to each site-mate after every 3 ms batch, and those writes, their TLS and their wake-ups looked like a
tenth of the burst. Commit d3fe32e gathers them for 50 ms, and lets them stand for the pulse.

| Headline, ms | At once | Every 15 ms | Every 50 ms |
|---|---|---|---|
| 12 cores, 78,000 viewers | 270, 289 | 320, 330 | 291, 277 |
| One site of 25 | 105, 100 | | 104, 103 |
| 6 sites of 3, median wait | 34 | | 59 |

No gain, and a worse median. The profile had been of 125 edges on 32 vCPUs, where it is the wake-ups that are dear.

## Reading

Reading a request with its acknowledgement costs about as much as writing an answer. So requests are left unread until
the burst is out, for at most 350 ms. At first reading resumed when the machine's own compositing ended, which was too
soon: its site-mates' results were still coming.

Deferral made 204s late, since `wait` ran from the reading. The first mend guessed that a request had been sent as soon
as its viewer was last answered. A profile by time showed what that cost: a wave of 204s in the 300 ms *before* each
segment, because viewers on a busy host ask later than that. The kernel knows when the bytes came (`TCP_INFO`), and
asking it costs under 1% of an edge's CPU. With 120,000 viewers on 32 vCPUs, 204s fell from 975,610 to 249,346 in 34 s.

## Where the time goes

By `perf`, in 100 ms slices of the burst, with 4 pinned edges of 9,600 viewers. This was before reading waited for the
whole burst, and before viewers were placed by combination.

| From the base's arrival | Compositing | Kernel sends | Our code, libc and TLS | Kernel receives |
|---|---|---|---|---|
| 80 to 180 ms | 45% | 30% | 13% | under 1% |
| 180 to 280 ms | 43% | 33% | 12% | under 1% |
| 280 to 380 ms | 17% | 40% | 23% | 5% |

Three quarters of a burst is the composite and the kernel's send. In our own share, the largest item was the first
touch of each viewer's request, slot, lease and connection, so each is now fetched a few viewers ahead, while the kernel
sends. That is simpler than touching them 32 at a time, as we first did, and no quicker: our share of a burst stayed at 11%. The
first version was slower, because g++ drops calls to a function that only prefetches. A fifth of a composite is `malloc` and `free` inside OpenSSL. Another allocator would
shrink it, but that would be making the transform cheaper, so we did not try.

## Fresh memory

The first burst after a ramp was sometimes a quarter slower than the rest (302 ms against 231 to 250), and being the worst, it set the
headline. A quarter of that burst was the kernel clearing pages for socket buffers, against 1% in later ones. We take those for pages that the
VM had never touched, which its host must first supply; the spike came and went between identical runs. We changed nothing for it.

At 500 KB the same thing was ours. Up to a quarter of a burst was page faults, since glibc gave each freed composite back to the kernel.
One run each, 12 cores, 7,000 viewers:

| | Headline, ms | Slowest 1% of the last three segments, ms |
|---|---|---|
| glibc as it comes | 318 | 227 to 237 |
| Huge pages for the heap | 259 | 225 to 264 |
| **Freed memory is kept** | 255 | 193 to 209 |

An edge therefore stays at its largest size until it restarts. The peers' backend has the same setting. Small allocations, and so the
transform, are not affected.
