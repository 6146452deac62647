# HD beside other servers, on an idle machine

**The problem.** HD seemed to cost [60% more than the lean server](send-path.md). Four cores, memory and parts against h2o had never been measured.

## Where the time goes

This is `perf` on the serving core for 6 s, with 300 viewers, on a host whose other cores were busy. Figures are samples.

| | Product | Lean |
|---|---|---|
| Kernel | 1,937 | 1,505 |
| Cipher | 726 | 366 |
| Bands and splicing | About 390 | 0 |
| The loop's own code and libc, with no function over 40 | 341 | 95 |

Both servers run the same cipher code on as many bytes, so we take its doubling for the work of neighbouring cores, where the product's encoder and origins run. We did not prove that.
On idle machines the gap was 17% before any change, so **the fall from 60% is not a gain.** Most of what is left is the bands, which are a fixed cost for each segment.
Keeping a socket's room between writes saves some system calls, and gained nothing that these runs can show.

## The runs

Each is one trial of `touchline_bench --trials 0`, on 32 EPYC vCPUs without AVX-512. Trials of one core ran two at a time, on separate halves. Each cell gives the headline in ms, and then µs a MB.

| 1080p | Just after ffd3d12a | d99511a4, three seeds |
|---|---|---|
| One core, 300 viewers | 423; 976 | 403; 957. 409; 900. 411; 953. All took about 129 MiB. |
| The lean server | 405; 835 | 389; 827. 369; 735. 344; 771. |
| h2o | 524; 1,103, with 300 | With 200: 371; 1,164. 361; 1,157. 388; 1,146. |
| One core, many whole | 2,711 plain answers with 1,000 offered | With 1,300 offered: 133, 131 and 18 plain, in 149 to 155 MiB |
| The lean server | 1,282; 748 with 1,000. With 2,000 it had 2,333 late. | |
| One core, 1,000 offered in parts | 277; 990, with 763 admitted | 309; 1,096, with 880 admitted. 471; 1,105, with 5 plain. The starved run had 45 plain. |
| The lean server, 1,500 in parts | 399; 714 | |
| Four cores, 1,200 whole | 499; 1,028. The lean server had 479; 927. | |
| Four cores, in parts | 1,413 admitted of 4,000, and 1,947 of 6,000, in 184 ms | 2,187 and 2,531 of 3,500. The starved run did not finish. |
| One core, 300 on lines of 50 Mbit/s | 1,745; 3,251, with 15 plain. The lean server had 1,282; 2,632. | |

| 4 KB on eight cores: the headline, and the median | |
|---|---|
| 32,000 whole, at 28c9a5b | 225, 279, 276; 57, 61, 60 |
| The same at d99511a4, each just after the old | 307, 333, 325; 73, 77, 74 |
| 44,000 in parts | 285, 271; 90, 88 |
| nginx, 11,000 whole | 338; 203 |

## What is left

The worst gap of the first run was [plain overlays in a long burst](bugs/long-burst-gave-up-its-bands.md). That is mostly mended, and the cause of the rest is unknown.

1. **Whole 4 KB segments were a fifth slower than in 0.5.0.** [The cause was found later](bugs/kept-joiners-slowed-every-burst.md).
2. **Admission stops four cores well short of full.** Those who were in used about half of the processor. The link's estimate is the suspect, since loopback states no rate.

## The final code

These are all the runs of 7b7c7f18, on an idle VM of 32 Zen 3 vCPUs, over HTTPS on loopback. Trials ran one at a time, in the table's order for each seed. None reported a fault.
Each is `touchline_bench --trials 0 --seed SEED --only ROW --viewers COUNT`, with `--cores 8 --seconds 12` for 4 KB, and `--hd --cores 1` for 1080p. 1080p in parts had `--seconds 18`.
Each cell gives the headline and the median in ms, and then for 1080p the µs a MB and the MiB. The generator lagged by at most 4 ms.

| Video | Row | Viewers | Seed 7401 | Seed 7402 | Seed 7403 |
|---|---|---|---|---|---|
| 4 KB | `touchline_https` at 28c9a5b | 32,000 | 366; 75 | 345; 71 | 380; 71 |
| | `touchline_https` | 32,000 | 343; 75 | 339; 73 | 364; 73 |
| | `floor_https`, the lean server | 32,000 | 302; 60 | 261; 55 | 265; 57 |
| | `nginx_https --tuning '100 ms'` | 11,000 | 397; 177 | 342; 153 | 344; 167 |
| | `touchline_parts_https` | 44,000 | 281; 85 | 256; 81 | 235; 74 |
| 1080p | `touchline_https` | 300 | 444; 217; 996; 131 | 524; 224; 1,052; 123 | 421; 216; 964; 133 |
| | `floor_https` | 300 | 333; 162; 762; 42 | 388; 184; 816; 42 | 374; 182; 797; 42 |
| | `h2o_https --tuning 1.3` | 300 | 555; 255; 1,175; 38 | 527; 239; 1,136; 39 | 505; 242; 1,094; 39 |
| | `nginx_static_https --tuning 256` | 300 | 802; 372; 1,679; 49 | 749; 305; 1,482; 49 | 754; 345; 1,660; 48 |
| | `touchline_parts_https` | 750 | 295; 91; 1,172; 179 | 268; 101; 1,255; 177 | 219; 81; 1,059; 176 |

- **1080p costs 21 to 31% more processor time than the lean server, so the goal of 15% is missed.** d99511a4 had 16 to 24%. The two did not run in turn, so we cannot tell whether the code or the host made the difference.
- Whole 4 KB segments are no slower than in 0.5.0. The ranges overlap, so there is no gain either.
- In parts, the product stayed within 300 ms with 2.5 times an audience at which h2o did not, and four times one at which nginx did not. That is different work, since they send whole segments.

The audiences were fixed, so no server's limit was found. Four cores, slow lines, 2,000 viewers of 1080p a core and the lean server in parts were not played again.

## One core and four, with and without lines

These are all the runs of b957b47f, on a VM of 32 Zen 3 vCPUs, with `touchline_bench --trials 0 --hd` and seeds 9511 to 9513. h2o had TLS 1.3, and nginx writes of 256 KB.
**The four rows ran at once,** on 4, 4, 12 and 12 cores, to save time. The first row is dearer and more scattered than it was alone, above. Its encoder, origins and viewers shared three cores. Figures are µs a MB.

| 300 viewers a core | Product | Lean | h2o | nginx |
|---|---|---|---|---|
| One core | 1,149; 1,301; 1,259 | 968; 891; 821 | 1,202; 1,248; 1,210 | 1,726; 1,567; 1,585 |
| One, with lines of 50 Mbit/s | 3,412; 3,501; 3,406 | 2,815; 2,708; 2,647 | 2,943; 2,806; 2,609 | 4,406; 4,137; 4,167 |
| Their faults | 21 late; 32 late; 259 admitted | None | 10 late; none; none | 361; 395; 224 late |
| Four cores | 1,024; 1,040; 1,059 | 889; 959; 933 | 1,230; 1,134; 1,217 | 1,873; 1,800; 2,029 |
| Four, with lines | 2,689; 3,180; 2,838 | 2,786; 2,614; 2,885 | 2,864; 2,662; 2,744 | 4,002; 4,086; 3,895 |
| Their faults | 4,005; 1,832; 2,230 plain | None | None; 6; 19 late | 614; 354; 465 late |

| Offered more than fit, with `--seconds 14` | Zen 3, b957b47f, seeds 9512 and 9513 | Zen 5, one run each |
|---|---|---|
| One core, 2,000 | 823 and 941 admitted, with none late or plain, in 171 and 169 MiB | Every segment was plain at 11218af0. With a54fd3ca's fix, none was, and 1,461 were admitted on busy cores. |
| Four cores, 5,000 | **5,636 and 3,619 plain,** in 249 and 243 MiB | 4,567 admitted at 11218af0, with none late or plain, in 295 MiB |

The plain segments on four cores were not traced. [Reading the code suggests a cause](#why-four-threads-may-send-plain).

### Where the rest goes

This is `perf` on one Zen 5 core for 8 s, with 300 viewers on loopback, at 6f53dc09. The trials gave 646 and 500 µs a MB. Figures are samples, at 2,000 a second.

| | Product | Lean |
|---|---|---|
| The kernel, under the serving thread | 1,448 | 1,360 |
| The cipher | 396 | 414 |
| Drawing, encoding and placing bands | About 280 | 0 |
| The loop's own code and libc | 268 | 68 |
| All, with the disk's thread and stray processes | 2,591 | 1,891 |

- **Sending is at its floor.** The kernel and the cipher together are 4% above the lean server's.
- **Bands alone are the 15%.** They take about 35 ms a segment, which a larger audience shares. That is why four cores meet the goal and one does not.
- **The loop has nothing large left.** No function of ours on it had over 0.3% of the samples.
- **With lines, the kernel has four fifths** of the time. The lean server's cost trebles too.
- **2,000 viewers do not fit a Zen 3 core.** At the lean server's 890 µs a MB they need 2.7 s of each 2 s. On Zen 5 they need 1.5 s, and admission stops at 1.4.
- **Four Zen 5 cores were 54% busy** with 4,567 viewers, which is about 3.1 times one core's, on different builds. The write threads' kernel and cipher were 82% of that time, and the loop about 10%.

### Why four threads may send plain

This comes from reading 6f3f297e. [The change was made later](bugs/write-threads-made-plain-look-cheap.md).

An edge sends only plain if that saves time and its loop is short of time. `processor_budget::end_period` decides the first by comparing the loop's own time for writes with the rest of what viewers cost, compositing included.
With write threads, the loop only hands a response over. The cipher and the kernel run on those threads, and their time is left out of the comparison. So writing HD looks like the smaller part, and plain seems to save time.
The loop's wait for those threads does count in what a viewer costs. Busy write threads can therefore put the edge over its budget, and it then gives up overlays, which does not relieve them.

That fits the table, where one thread sent nothing plain at b957b47f. The fix of the doubled `backlog_of` does not touch the comparison, so we expect that the bug remains.
The simulations cannot show it, since the simulated edge's write threads are never busy. The change to try is to count those threads' time as writing, and then to check that 4 KB segments still go plain when that helps.

The late segments of one core with lines were not traced either. At 3,400 µs a MB, 300 viewers need about 1.5 s of each 2 s, which leaves little for their handshakes.
