# How widely to share composites

## The problem

A composite costs about 0.45 ms, many times the write that delivers it. The wider the group that shares one, the
fewer are made, and the more bytes cross a link during the burst.

| Design | A combination is made | Built by |
|---|---|---|
| None | for each viewer | `none.patch` |
| Machine | on each machine that wants it | `machine.patch` |
| Site, unplaced | once in a site, with viewers spread by hash | `unplaced.patch` |
| **Site** (the product) | once in a site, with joiners placed on their maker | |
| Pooled | as Site, but the rarest are made once for two sites | `pooled.patch` |

The patches are in `experiments/sharing`, against commit 95bd63e. Pooled is flattered: it knows beforehand which
combinations are rare, where a real one would have to agree on that, and its two sites are only 10 ms apart.

    experiments/sharing/build /tmp/designs
    sudo bench/parts/run sharing /tmp/designs

## Method

Each table is from one 8-core EPYC virtual machine. Two sites of six edges, the origins and etcd share six cores, and
viewers have two. Runs last 20 s and alternate, and ranges are over seeds 1 to 3. Acknowledgements and replication are
on, and every answer is judged. There was no violation and no plain segment, except where it says so.

With the default catalogue and a small audience nearly every viewer would be alone with a combination. So the
catalogue shrinks too, to keep a full site's six viewers for each: 600 for 7,200 viewers, and 30 for 360.
"Wait" is the 99th percentile of the median segment, once all have joined. Composites, exchange and the edges' CPU are
for one segment in both sites. A slow link is 200 Mbit/s out of each edge to the other edges, by HTB; viewers are not
limited. None and Machine send no composites, so they were run on loopback only.

## 4 KB segments, 7,200 viewers

| Choices | Design | Composites | Exchange, MB | CPU, ms | Wait, ms | On slow links |
|---|---|---|---|---|---|---|
| Skewed | None | 7,231 to 7,234 | 0 | 3,699 to 3,901 | 619 to 654 | |
| | Machine | 2,802 to 2,875 | 0 | 1,764 to 1,827 | 250 to 266 | |
| | Site, unplaced | 922 to 955 | 10.8 to 11.5 | 984 to 1,061 | 100 to 103 | 104 to 106 |
| | **Site** | 913 to 943 | 4.0 to 4.5 | 1,011 to 1,071 | 98 to 102 | 97 to 106 |
| | Pooled | 864 to 884 | 4.5 to 5.0 | 972 to 1,057 | 91 to 99 | 94 to 104 |
| Flat | None | 7,231 to 7,234 | 0 | 3,622 to 3,966 | 616 to 662 | |
| | Machine | 4,563 to 4,634 | 0 | 2,505 to 2,582 | 390 to 409 | |
| | Site, unplaced | 1,198 to 1,223 | 17.7 to 18.2 | 1,171 to 1,210 | 129 to 139 | 137 to 141 |
| | **Site** | 1,201 to 1,203 | 4.4 to 4.7 | 1,100 to 1,183 | 124 to 140 | 126 to 138 |
| | Pooled | 981 to 997 | 7.5 to 8.1 | 1,043 to 1,082 | 104 to 113 | 114 to 121 |

## 500 KB segments, 360 viewers

| Choices | Design | Composites | Exchange, MB | CPU, ms | Wait, ms | On slow links |
|---|---|---|---|---|---|---|
| Skewed | None | 361 to 362 | 0 | 1,055 to 1,175 | 160 to 313 | |
| | Machine | 189 to 190 | 0 | 598 to 703 | 83 to 268 | |
| | Site, unplaced | 54 to 57 | 77 to 88 | 673 to 718 | 90 to 103 | 583 to 651 |
| | **Site** | 54 to 57 | 41 to 47 | 540 to 601 | 85 to 91 | 294 to 346 |
| | Pooled | 40 to 41 | 59 to 65 | 618 to 642 | 78 to 88 | 472 to 637 |
| Flat | None | 361 to 362 | 0 | 1,122 to 1,135 | 138 to 212 | |
| | Machine | 230 to 237 | 0 | 757 to 805 | 88 to 104 | |
| | Site, unplaced | 59 to 60 | 95 to 105 | 750 to 757 | 102 to 160 | 660 to 711 |
| | **Site** | 59 to 60 | 46 to 53 | 577 to 626 | 81 to 88 | 344 to 459 |
| | Pooled | 41 | 72 to 76 | 672 to 749 | 90 to 183 | 687 to 741 |

At this size the worst window, which includes the joining, was often twice the usual wait: 129 to 197 ms for the
product on loopback, and up to 451 ms for None. We did not find out why.

## A full site

25 edges and 30,000 viewers with the default match, on the same eight cores. That is a quarter of a core for each
edge, and the viewers' two cores are busy too, so the waits only rank the designs.

| Design | Composites | Exchange, MB | CPU, ms | Wait, ms | Plain, % |
|---|---|---|---|---|---|
| None | 16,475 to 18,494, of 30,000 wanted | 0 | 10,666 to 10,874 | over 1% never came | 33 to 45 |
| Machine | 15,631 to 16,485 | 0 | 7,736 to 9,042 | 1,361 to 1,628 | 0.1 to 0.3 |
| Site, unplaced | 3,279 to 3,331 | 82 to 85 | 3,556 to 3,725 | 513 to 532 | 0 |
| **Site** | 3,257 to 3,291 | 31 to 32 | 3,085 to 3,585 | 453 to 511 | 0 |

None also broke the promise on delay, 410 to 1,653 times a run. It has the product's ladder, so this is a warning for
the product too: under overload on cores this crowded, 200 ms may be too little for writing the plain segments. We did
not separate the viewers' own share of that lateness.

## Chosen

**The site, with joiners placed on their maker.** At 4 KB it waits 2.5 to 3 times less than a cache in each machine,
and slow links do not change that. Placement does nothing for the wait there, but it halves it for large segments on
slow links. It has [its own page](placement-by-combination.md).

**Pooling is a real gain at 4 KB, and we left it.** It saves 6% of the composites on skewed choices and 18% on flat
ones, and about that share of the wait. A rare combination is seldom watched in both sites at once, which is why the
skewed gain is small. Against that, it nearly doubles the wait for large segments on slow links, and it makes one
site's burst depend on another site being alive.

**The product loses at 500 KB on slow links,** to the plain cache in each machine. Sending such a composite takes
20 ms, and making it takes about 2. We had not expected the second effect: a maker that has finished stops pulsing
while its bytes are still queued, so it is taken for silent and its work is ordered again, which adds to the queue.
Composites rose from 57 to as many as 81. Taking work back, below, did not mend it (293 to 469 ms, skewed), so it stands.
A real encoder is far dearer than this transform at 500 KB, which
would favour sharing again.

## When a maker is in trouble

Sharing makes every machine depend on the others. `bench/parts/run slowest` hits one of six, and watches probes with
rare choices at the other five. A later table is in [performance-of-the-parts.md](performance-of-the-parts.md).

- **The first probes saw nothing,** while the rehearsal counted 7 to 22 bystanders. Each had been placed on its own
  maker, and so never needed the slow one. They now change their choices after joining.
- **A very bad maker is harmless, and a middling one is not.** Frozen, killed or at a tenth of its speed, it is covered
  and no probe waits over 250 ms. At a half or a quarter it still pulses, and is not five times slower, so nobody
  covers it.

We then tried letting a machine make for itself whatever is still owed to it, once it has waited 150 ms, has been
idle for a quarter of the wait, and has a core of its own. The product now does. Seeds 4 to 6:

| Maker's speed | Longest probe, ms | Taking back | Bystanders over 300 ms | Taking back |
|---|---|---|---|---|
| A half | 181 to 323 | 186 to 266 | 0, 15, 0 | 0, 0, 0 |
| A quarter | 328 to 513 | 207 to 313 | 18, 20, 13 | 0, 5, 0 |

It does not feed on itself as the early rules in [makers.md](makers.md) did: the full site made 3,250 to 3,302
composites with it, and 3,258 to 3,299 without. For the slow machine's own viewers, see [makers.md](makers.md).
