# Rehearsing real video

## The problem

Ladders, commentaries and bands had unit tests and one test with four players, but had never met load or a fault scenario.
`rehearse` sent stand-in bytes by number, and compared each answer with one hash. With bands every combination has video of its own.

## The source

| Option | Outcome |
|---|---|
| Run `touchline ingest` beside the rehearsal | A live x264 ladder takes cores from the servers, and the checker would learn own times and bytes only from the answers. Not built. |
| **Encode 8 s once, and loop it with new timestamps** | Chosen. It costs a few seconds before the start. 8 s is the shortest loop of 2 s segments that holds whole AAC frames at 48 kHz, so no track has a hole. |

Under `hls/` the origins choose the number and the own time, and can answer before they seal. The publisher sends `Touchline-Captured`
at least 2.5 s late, so that it is earlier than the origins' own estimate and is the own time exactly. It learns of a seal by polling the
list of matches. The origins hold an encoder's first segment until the second has come, so second 0 follows the second.

## Checking bands

Decoding an answer takes tens of milliseconds, so only a sample can be decoded. Two cheap checks make that sample count for more.

- **The encoder's slices** are hashed with the timing, for every distinct answer. That names the rendition, and proves that the play is untouched.
- **Each column's slices** must be the same for all viewers who share the choice that it depends on. A wrong band for one viewer is then
  caught without decoding, and a wrong band for everyone is in any sample.

| What a decoded band is compared with | Outcome |
|---|---|
| A composite made with the edge's code | Exact, but it would repeat any mistake in the cache's keys or the splicer. Not built. |
| Colours at fixed points | Needs no fonts, but cannot see a language or a digit. Not built. |
| **A fresh drawing of the descriptor, pixel by pixel** | Chosen. It shares the painter and the choice of words with the edge, and nothing else. |

Luma may be off by 56. No right answer in the runs below went past that, and one wrong digit at 180 lines does.
`tests/rehearsal/ladder_check_test.cpp` plants that digit, a goal from the next second, another viewer's language, layer and sponsor, a flipped
bit, the same pictures at another time, a missing band, a wrong init, and a wrong, missing or late commentary.

Taking the first answers of a burst would sample only the popular combinations. An answer is kept if its hash divides by half the last
segment's number of distinct answers.

## What it found

1. **A backlog lost tracks.** After an encoder's stall, or an outage of the origins, viewers got the top rung in place of their own, and
   404 for their commentary. A track was taken to have dropped out if its lag was 1.5 s above the leader's. In a backlog the lag falls by 2 s
   with each segment, and the leader's comes first. Each segment is now compared with the leader's for the same time.
   After the outage the checker excused the gaps, since origins had been under a fault. Only `other_rendition` showed them.

Two more came from using the product by its documents, and from [the stock players' test](stock-players-test.md):

2. **ffmpeg's DASH muxer lost its top rung at the start, in 3 runs of 21** with 6 s segments. It writes its first manifest after the first
   track's segment, with empty timelines for the others, and does not wait for answers. A small rung's segment overtook the large one, was named by no
   manifest, and claimed the top rung's init. The real top rung then looked like a backup. An empty timeline now names its first segment.
   My first simulation gave the manifest every segment, and passed 400 seeds. With ffmpeg's real manifest 166 of 400 failed, and none does now.
3. **ffmpeg showed a damaged picture when one rung stood in for another**, which the documents had listed as a limit. Key frames now repeat the
   parameter sets, and the splicer resizes the SPS where it used to drop it.

All 18 pairings of six lengths and frame rates (1 s at 25 and 60, 3 s at 50, 4 s at 29.97, 6 s at 25 and 59.94) with the HLS muxer, the DASH muxer and
`touchline ingest` were played back in ffmpeg, with three rungs and two commentaries. Every frame came, but for the run that found (2). After the mend, none of
20 such runs lost a track.

## Runs

Each ran alone on one 8-vCPU EPYC VM, with the whole cluster and its viewers, and `--ladder 480:400,360:200,180:80 --pixels`. "HD" is
`--ladder 1080,720,360`, at the usual rates. The seed is the file's unless one is given. Acknowledged and counted were equal in every run,
and no answer had wrong bytes, events or preferences. "Other" is answers that held another rung than was asked for.

| Scenario | Options |
|---|---|
| `cases` | `--density 0.4` |
| `faults` | `--sites 6 --machines 2 --density 0.25` |
| `final`, `cascade` | The same with `--capacity 480`, and for `final` `--duration 180` |
| `mid-seal`, `two-at-once` | `--machines 2 --density 0.5`, or 0.4 in parts |
| `silent` | `--machines 2 --density 0.2` |
| `overload` | `--sites 4 --machines 2` |
| `starved` | `--sites 4 --machines 1 --threads 1 --density 0.3 --duration 150` |

| Commit | Run | Viewers | Answers | Decoded | Violations | Other | Plain | Longest displaced wait, ms | Headline, ms |
|---|---|---|---|---|---|---|---|---|---|
| d2162fe | `encoder-stall` | 2,400 | 22,165 | 104 | **2,165 gaps** | 1,405 | 0 | | 82 |
| d2162fe | `origins-down` | 2,400 | 53,703 | 88 | 0 | **12,850** | 0 | | 103 |
| d2162fe | The other five `cases` | 2,400 to 4,800 | 145,712 | 338 | 0 | 0 | 1 | 768 | 87 to 363 |
| d2162fe | `faults` | 3,600 | 741,925 | 1,940 | **3,601 gaps** | 2,388 | 0 | 724 | 631 |
| d2162fe | `mid-seal` | 2,667 | 561,169 | 2,510 | 0 | 0 | 0 | 1,334 | 303 |
| d2162fe | `overload`, density 0.4 | 4,790 | 364,423 | 818 | 0 | 0 | 0 | | 313 |
| d48c3ec | `final` | 3,600 | 232,229 | 443 | 0 | 0 | 0 | 283 | 158 |
| d48c3ec | `cascade` | 3,600 | 400,002 | 458 | 0 | 0 | 0 | 1,104 | 295 |
| 15d1a08 | `encoder-stall` | 2,400 | 22,197 | 88 | 0 | 0 | 0 | | 85 |
| 15d1a08 | `origins-down` | 2,400 | 53,726 | 90 | 0 | 0 | 0 | | 99 |
| 15d1a08 | `faults` | 3,600 | 741,904 | 1,956 | 0 | 0 | 0 | 865 | 399 |
| 15d1a08 | `two-at-once` | 2,333 | 490,751 | 2,314 | 0 | 0 | 1 | 1,257 | 369 |
| 15d1a08 | `silent` | 2,880 | 334,309 | 485 | 0 | 0 | 0 | 668 | 377 |
| 15d1a08 | `mid-seal`, HD, 6 × 1, density 0.1, 210 s | 267 | 28,263 | 280 | 0 | 0 | 0 | 1,745 | 487 |
| 15d1a08 | `starved` | 4,992 | 365,468 | 1,352 | **18,276 late** | 0 | 55,656 | 3,267 | |
| d8a1248 | `parts`, 6 × 2, density 0.3 | 144 | 11,057 | 153 | 0 | 0 | 0 | 522 | 48 |
| d8a1248 | `encoder-stall` and `origins-down`, 4 parts | 2,400 | 80,451 | 179 | 0 | 0 | 0 | | 56, 65 |
| d8a1248 | `mid-seal`, 5 parts, 210 s | 2,133 | 227,638 | 1,068 | 0 | 0 | 0 | 623 | 164 |
| 1046d89 | `faults`, 4 parts, seed 31 | 3,600 | 745,429 | 1,731 | 0 | 0 | 769 | 1,334 | Over 1% plain |
| 1046d89 | `two-at-once`, 4 parts | 1,867 | 394,515 | 1,557 | 0 | 0 | 1 | 962 | 223 |
| 1046d89 | `parts`, HD, 5 × 1, density 2 | 400 | 30,684 | 172 | 0 | 0 | 0 | 1,488 | 245 |
| 1046d89 | `overload`, `--threads 1` | 11,975 | 910,326 | 778 | 0 | 0 | 1 | | 657 |
| 1046d89 | `silent` | 2,880 | 334,233 | 478 | 0 | 0 | 0 | 478 | 257 |
| 1046d89 | `starved` | 4,992 | 365,421 | 1,404 | **32,765 late** | 0 | 52,929 | 939 | |
| 1046d89 | `starved`, with stand-in bytes | 4,992 | 365,203 | | 0 | | 7,939 | 1,834 | |
| d171adf, hedging | `starved` | 4,992 | 365,543 | 1,305 | **35 late** | 0 | 47,271 | 406 | |
| d171adf, hedging | Five `cases` | 2,400 to 4,800 | 145,673 | 327 | 0 | 0 | 0 | 520 | 69 to 323 |
| 87c16de | `faults`, seed 41 | 3,600 | 741,953 | 2,083 | 0 | 0 | 118 | 660 | 1,220 |
| 87c16de | `final`, seed 42 | 3,600 | 232,240 | 440 | 0 | 0 | 0 | 327 | 196 |
| 87c16de | `two-at-once`, seed 43 | 2,333 | 490,826 | 2,429 | 0 | 0 | 0 | 968 | 208 |
| 87c16de | `silent`, seed 44 | 2,880 | 334,262 | 506 | 0 | 0 | 0 | 626 | 296 |
| 87c16de | `mid-seal`, seed 45 | 2,667 | 561,221 | 2,519 | 0 | 0 | 0 | 1,334 | 359 |
| 87c16de | `cascade`, seed 46 | 3,600 | 400,065 | 512 | 0 | 0 | 0 | 898 | 324 |
| 87c16de | `encoder-stall` and `origins-down` | 2,400 | 75,897 | 186 | 0 | 0 | 0 | | 82, 123 |

Six of the `cases` also ran on d2162fe on 8 pinned cores of a shared host, at density 0.2. They showed the same: 1,077 gaps in `encoder-stall`, and 6,345 of
another rung in `origins-down`. In the first `faults`, `mid-seal` and `overload` the programs on disk were replaced by d48c3ec's before the end, so
a node that restarted after that ran the newer code.

- **Most of `starved`'s lateness was the test viewer's doing.** On 1046d89 no live viewer's video took over 2,130 ms, and commentaries took 8 s. The viewer gave up a commentary
  after 800 ms and went round the other starved edges. It now keeps its request and hedges, by the players' rules, and the limit is unchanged.
- **35 segments were still late.** Those that the log shows were video, 2.9 s late, just after every edge had dropped to a tenth of a core. Not mended.
- `overload` refuses joins, but hardly reaches plain. Its `cost` does not apply to bands, and 26,880 combinations need few of them.
- An HD ladder takes 450 ms from its first PUT to its seal, and up to 1,550 ms when an origin fails, as its tracks go up and are verified in turn. In parts it takes 150 ms.
- The headline often misses 300 ms. Twelve edges, three origins and the viewers share 8 vCPUs here, and every edge draws three rungs' bands at the same moment.

### On the last code

Commit c3aee01. Each VM ran the scenario twice at the same time, with the ladder and with stand-in bytes at `--cost 100`, so the waits are those of a
crowded host. No run had a violation, and each counted its impressions exactly. Each cell is the ladder's figure, and then the stand-in's.

| Run | Decoded | Plain | Longest displaced wait, ms | Headline, ms |
|---|---|---|---|---|
| `faults`, seed 51 | 1,914 | 41; 0 | 765; 432 | 916; 334 |
| `faults`, seed 52 | 1,936 | 0; 0 | 818; 424 | 384; 168 |
| `faults`, seed 53 | 1,985 | 792; 0 | 1,853; 485 | Over 1% plain; 289 |
| `final`, seed 54 | 451 | 0; 0 | 380; 108 | 223; 78 |
| `two-at-once`, seed 55 | 2,468 | 0; 0 | 899; 853 | 232; 102 |
| `mid-seal`, seed 56 | 2,816 | 0; 0 | 1,549; 863 | 538; 150 |
| The seven `cases`, seed 57 | 531 | 274; 0 | 973; 598 | 78 to 511; 30 to 262 |

### Answers of another rung

In `mid-seal`, 71 of 560,977 answers held another rung than was asked for. That run's logs were not kept, its report gave no cause, and three shorter runs had no such answer.
Two things send another rung. An origin fills in for a track that is 1.5 s late, and an edge whose link seems full lowers its own viewers. The report now counts
each, by `Touchline-Track`, and an origin logs what it fills in. We then played the same seed and ladder four times, on a host that other work overloaded.

| Commit | Host | Another rung | Cause | Violations |
|---|---|---|---|---|
| cd23e78 | 8 shared cores | 1,783 | By the logs, origins: two rungs of one segment were too late, and no edge lowered | 34,918 late |
| cd23e78 | 22 shared cores | 11,477 | By the logs, both: 11 segments of a rung were too late, and both edges of the isolated site lowered | 54,429 late; 40,901 answers filled in with no fault to excuse it |
| 16110d2 | Load of 130; a worker stalled for 22 s, and the run broke off | 3,768 | Origins 3,194, edges 574 | 43,321 late; 10,000 answers filled in; totals up to 49 s old |
| 4d87eee | 22 shared cores, load of 12 to 44 | 387 | Edges 387, origins 0 | 17 late |

A track that is filled in reaches every viewer of its rung, about 890 here, so the 71 were an edge's. The last run shows what makes a link seem full.
One edge lowered 0.2 s after it woke from a pause of 9 s, with its link "459% full", and another 0.9 s after 9 s of isolation, at 495%. Those are downloads of 9.2 and 9.9 s:
**an edge took its own outage for the time that a download had lasted.** It then sent a lower rung for 20 s to whichever viewers came back. On cd23e78 the isolated site's edges
did the same as it returned, at 374%. No bill changes, since a segment earns the same in any rung.
The send window now [drops its probes after a second of silence](stalls-and-thin-links.md#on-real-links). In one run since, of 200 s, no edge lowered after its own pause or isolation, which lasted 4.3 s each.
One lowered in the first seconds, at "137% full", while ten other clusters were starting on that host, and sent 316 such answers.

## Segments that close short

The report counted them and did not object. It is now a violation unless the publisher's next part was 1.2 s late, or a fault held an origin.
Asking when the part was really sent covers both a planned stall and a starved load generator.

## Memory

[pixels.md](../docs/pixels.md#cost) has the figures. From 500 to 4,000 viewers of one combination the heap grew by 8 MiB. With 4,800
combinations on offer it grew by 23 MiB. I take the difference to be composites that are in flight in the burst, and rarer bands, but did not
profile it. Two more rungs added 41 MiB, of which OpenH264's four encoders are about 26.

## Not done

- A ladder in parts without pixels is played in whole segments. Its proofs are over bytes that an edge takes out of the multiplex.
- Viewers take whole segments, never low-latency parts, and do not read the master playlist.
- A commentary is asked for after its video, so its 2,300 ms run from then.
- Sponsors have no logos, and no second encoder stands by.
