# Fault runs

Every rehearsal with faults that was run to test the promises, in order, failures included. `faults` is
`scenarios/faults.toml --sites 6 --machines 3`: 21,600 viewers for 420 s. "VM" is one machine of 8 cores that runs
the whole cluster and the viewers, with `--cost 100` unless the row says otherwise. "Host" is a shared machine of 32 cores.
Acknowledged, confirmed and counted were equal at the end of every run, and no run had a `bytes`, `events`,
`preferences` or `sequence` violation.

| Commit | Run | Where | Late segments | Longest displaced wait, ms | Plain | Totals' lag, s | Found |
|---|---|---|---|---|---|---|---|
| before 6bd1c0e | `faults`, density 0.2, 240 s, seed 101 | host, busy | 2 | 911 | 0 | 7.1 | 1 |
| aa0e8b4 | `faults`, seed 201 | VM | 176 | 1,104 | 77 | 12.6 | 2, 3, 4, 5 |
| aa0e8b4 | `faults`, seed 202 | VM | 6 | 1,010 | 0 | 12.6 | 2, 3 |
| aa0e8b4 | `faults`, seed 203 | VM | 5 | 1,030 | 0 | 12.7 | 2, 3 |
| aa0e8b4 | `faults`, seed 204 | VM | 485 | 1,072 | 0 | 3.0 | 2, 5 |
| aa0e8b4 | the seven `cases/` | VM | 0 | 963 | 0 | 3.2; 21.8 with every origin down | |
| cc26f74 | `faults`, seed 211 | VM | 26 | 1,072 | 37 | 2.9 | 5 |
| cc26f74 | `faults`, density 0.4, 409 s, seed 212 | VM | 0 | 917 | 0 | 3.1 | |
| cc26f74 | `mid-seal` | VM | 0 | 1,040 | 0 | 2.5 | |
| cc26f74 | `two-at-once` | VM | 0 | 1,816 | 5 | 2.8 | 6 |
| 7151e2c | `faults`, seeds 301 to 305 at once, stopped within a minute | host, saturated | 283,297 to 394,417 each | | thousands | 42 to 53 | 7 |
| 7151e2c | `faults`, seeds 306 to 308 at once | host, busy | about 1.2 million each | some never came | about 30,000 each | 24 to 29 | 8 |
| 15ca0f9 | `faults`, seed 501 | VM | 0 | 1,051 | 42 | 2.5 | 9 |
| 15ca0f9 | `faults`, seed 502 | VM | 0 | 1,010 | 0 | 2.6 | |
| 15ca0f9 | `faults`, density 0.4, default cost, seed 503 | VM | 59 | 1,030 | 4,642 | 2.6 | 9 |
| 7546efa | `faults`, seed 601 | host, three at once | 0 | 1,321 | 1,313 | 2.9 | 10, 11 |
| 7546efa | `faults`, seed 602 | host, three at once | 0 | 1,093 | 3,975 | 2.8 | 10 |
| 7546efa | `faults`, seed 603 | host, three at once | 57 | 1,061 | 8,154 | 3.4 | 10 |
| 7546efa | `faults`, seed 604 | host, two at once | 0 | 988 | 1,444 | 2.4 | |
| 7546efa | `faults`, seed 605 | host, two at once | 0 | 994 | 227 | 2.5 | |

## What they found

1. **The test's own viewer.** One that had stopped reading was slow to give up a frozen machine
   ([rehearsal-judge.md](rehearsal-judge.md)). The second late segment, at a cut-off site, was not explained then;
   it looks like 2.
2. **A cut-off machine answered 204 for ever.** A viewer who was catching up asked for a segment that the machine
   had, but the session's lease had lapsed. Each request began a refresh, its `wait` ran out before the refresh
   failed, and so the viewer was never sent on. Waits reached 12.9 s. Mended in the edge.
3. **`complete_as_of` went back by 12 s when a frozen site woke**, at nodes that had never been frozen. A woken
   replica dated its rows by stale bulletins. Mended in the ledger.
4. **73 plain segments beside a restarted machine.** A site-mate ordered composites from it a second after it came
   back, and they were neither made nor covered. Mended in assembly.
5. **The backlog after a stalled encoder was late.** Five segments arrive together, and each viewer fetches them in
   turn. On a VM where one burst takes 300 ms, the last came 2,301 to 2,445 ms after its PUT. A tighter deadline
   for backlogs left 26 late and 37 plain in the one run since; at 0.4 of the audience there were none.
6. **Two frozen neighbours cost two time-outs.** A viewer whose first fallback is the other frozen site waits
   1.8 s: inside the promise, over the goal for a single fault. Five segments were plain, at sites that had just
   come back from a wipe or a rollback.
7. **Starved of CPU, service collapsed and did not recover while the starvation lasted.** Five clusters, 58
   compilers and four simulations shared 32 cores. From second 22, before any fault, answers took longer than
   viewers wait; each time-out was a new connection at another site, and by second 45 almost nothing was delivered.
   Totals went over 30 s old. The viewers' own loops were up to 2 s behind, so this does not show what the servers
   would do alone. No answer was wrong.
8. **Viewers who fell behind stayed behind.** Three clusters and some compilers shared the host, and the 99th
   percentile was 0.6 to 1.4 s between faults. Up to the encoder's stall, the runs had a few late segments and
   displaced waits just over 1,200 ms. After its flush they never recovered. Two causes were mended: a moved
   viewer's slot could be corrupted (it showed as 429s), and catching up had no limit
   ([catch-up-limit.md](catch-up-limit.md), which lists twelve more runs, most with late segments).
9. **The last segment of a backlog could be held past the promise.** A viewer who reached it 1,980 ms after the
   flush was still allowed the 350 ms meant for a newcomer. It now gets 125 ms, like the rest of the backlog. All
   the plain in these runs was in the flush, where five segments' work meets too few cores.
10. **The same, just after the next segment came.** A viewer who asked for a backlog's last segment 2,005 to
    2,050 ms after the flush was treated as catching up, and held for 390 to 455 ms. A backlog now keeps its short
    patience for the whole 2,300 ms. That mend has a unit test. All but a
    handful of the plain segments were in the flush.
11. **A slowed machine answered 204 and then fell silent**, so its viewers began their time-out late and some waited
    up to 1,321 ms. Not mended.

On the VMs `bystanders_hurt` was in the thousands at full density, because 21,600 viewers and 24 servers on 8 cores
put the 99th percentile near 300 ms with no fault at all. At density 0.4 it was 1. In seeds 601 to 605 it was 4,234 to
16,362, with the 99th percentile over each run between 296 and 508 ms.

Seed 603, run again after (10) and alone on 24 cores with `--threads 2`, had no violation and 13 plain segments.

## With the backlog in order

`faults` at the default cost on one host of 32 vCPUs (Zen 5), after the changes in [backlogs.md](backlogs.md). No run had a
violation, and acknowledged, confirmed and counted were equal in each. Seeds 802, 813, 823 and a second 821 were stopped early,
to make way for newer code or a quieter host.

| Commit | Seed | Beside it | Longest displaced wait, ms | Plain | Totals' lag, s | Headline, ms | Found |
|---|---|---|---|---|---|---|---|
| a357127 | 801 | | 937 | 0 | 2.8 | 561 | |
| a615918 | 811 | | 930 | 5 | 3.2 | 436 | 12 |
| a615918 | 812 | | 942 | 0 | 2.6 | 356 | |
| c132f15 | 811 again | three compilers | 927 | 0 | 3.3 | 439 | |
| c132f15 | 821 | three compilers | 931 | 2 | 3.3 | 420 | 13 |
| c132f15 | 822 | three compilers | 934 | 0 | 2.7 | 571 | |
| 63eee14 | 831 | seed 832, three compilers | 925 | 0 | 3.3 | 1,072 | |
| 63eee14 | 832 | seed 831, three compilers | 936 | 84 | 2.9 | 1,030 | 14 |
| 63eee14 | 833 | seed 834 | 933 | 0 | 3.1 | 618 | |
| 63eee14 | 834 | seed 833 | 974 | 201 | 3.2 | 497 | 14 |
| 47cd53c | 835 | two compilers | 939 | 0 | 2.8 | 1,061 | |

12. **A restarted maker dropped orders and was never covered.** Mended; see [makers.md](makers.md).
13. **A slow maker's refusal of an older segment meant plain.** Mended, and also in makers.md.
14. **Two clusters on one host do not fit a backlog into 2 s.** Alone, 99% of a backlog is out in 1.1 to 1.4 s. In pairs it took 1.6 s,
    and in these two runs the rarest combinations missed their deadline and went out plain, on time. We ran pairs,
    having guessed that bursts a second apart would not meet. A backlog lasts longer than that.

The headline misses its 300 ms in every run, and `bystanders_hurt` was 256 to 5,098. A site of three has three times the
compositing on each machine, so it waits about 200 ms with no fault, and a slowed machine's own viewers count in the headline.

Seven smaller runs on e9033c3, of 1 × 4 to 6 × 3 at 0.3 of the audience, applied 49 freezes, isolations, cuts, kills and wipes to
one machine or site at a time. They had no violation and no plain segment, and displaced viewers waited at most 972 ms.

## With writes first

`faults` at the default cost on a host of 32 vCPUs where a composite takes 215 µs, after the changes in [burst-order.md](burst-order.md).
No run had a violation, and each counted its 4.45 million impressions exactly. Seed 914 was stopped at second 110, with no violation, to make
way for newer code. Runs that shared the host began 21 s apart, so that their backlogs did not meet.

| Commit | Seed | Beside it | Longest displaced wait, ms | Plain | Totals' lag, s | Headline, ms | Bystanders hurt | Joins refused |
|---|---|---|---|---|---|---|---|---|
| 6bdfc2d | 901 | nothing | 910 | 0 | 2.6 | 161 | 0 | 41 |
| fa9d835 | 911 | nothing | 916 | 0 | 3.0 | 206 | 1 | 42 |
| fa9d835 | 912 | nothing | 912 | 0 | 3.3 | 225 | 2 | 29 |
| fa9d835 | 913 | nothing | 904 | 0 | 2.4 | 225 | 0 | 54 |
| **0b98ae5** | 921 | the other two | 894 | 0 | 2.2 | 349 | 2 | 25 |
| **0b98ae5** | 922 | the other two | 910 | 0 | 3.5 | 257 | 0 | 13 |
| **0b98ae5** | 923 | the other two | 915 | 0 | 3.4 | 295 | 63 | 46 |
| **0b98ae5** | 924 | the other | 910 | 0 | 2.5 | 246 | 0 | 29 |
| **0b98ae5** | 925 | the other | 902 | 0 | 3.5 | 249 | 1 | 24 |
| 7920f51 | 931 | the other two | 900 | 0 | 3.1 | 234 | 1 | 50 |
| 7920f51 | 932 | the other two | 919 | 0 | 2.4 | 243 | 148 | 28 |
| 7920f51 | 933 | the other two | 912 | 0 | 2.4 | 264 | 0 | 41 |

The five seeds on 0b98ae5, and the three after the next fix, meet the goals for displaced viewers, plain segments and totals. Much of the gain over the last table is the
host's: a backlog is out here in 0.5 to 0.8 s, and (14) still holds on a slower one. The headline is mostly set while one machine runs at a tenth of its speed,
and most bystanders waited just over 300 ms. The others were viewers that had stopped reading for over 10 s and then gave up their machine.
In seed 901, where we looked, every refused join was sent while one site was cut off. Such a site can reach no other, and says 503.

## After the delivery core was rebuilt

Commit 73dc723, each run alone on an 8-vCPU Zen 5 VM, with new seeds. Every run counted its impressions exactly, and none had a wrong
answer. The only violations were late segments in `starved`.

| Scenario | Runs | Late segments | Longest displaced wait, ms | Headline, ms | Bystanders hurt |
|---|---|---|---|---|---|
| `faults`, 6 × 3 at half the density and cost 100, seeds 1100 to 1102 | 3 | 0 | 661, 587, 689 | 440, 246, 299 | 302, 68, 233 |
| `final` | 1 | 0 | 174 | 167 | 0 |
| `cascade` | 1 | 0 | 765 | 192 | 0 |
| `overload` | 1 | 0 | | 21% plain | 0 |
| `two-at-once` | 1 | 0 | 1,269 | 105 | 0 |
| `mid-seal` | 1 | 0 | 950 | 167 | 0 |
| The seven `cases` | 7 | 0 | at most 1,361 | | |
| `silent` | 3 | 0 | 893, 953, 849 | 95, 104, 162 | 17, 5, 52 |
| `thin-links` | 2 | 0 | 1,430, 1,596 | 1,518, 1,549 | 479, 470 |
| `starved`, 5 × 1 | 3 | **0, 8, 1,280** | 0, 0, 2,067 | 17 to 21% plain | 3,202, 5,184, 5,306 |

The `starved` run with 1,280 late segments, of 1.6 million, also took up to 29 s to confirm a preference change.
[overload-without-collapse.md](overload-without-collapse.md#a-starved-loop) says why plain barely fits there.
`clocks` was not among these, because the VMs lack libfaketime.

## On aea3a25

Each ran once on a VM of 8 vCPUs, with its viewers, at the sizes in [placement-rules.md](placement-rules.md#trying-it). None had a violation, and every total was exact.

| Scenario | Seed | Headline, ms | Longest wait for video, ms | Plain | Joins refused |
|---|---|---|---|---|---|
| `starved`, 5 × 1 | 8801, 8802, 8803 | | 1,853, 1,711, 1,677 | 28 to 31% | 651 to 1,135 |
| `faults`, 6 × 3, half the density, cost 100 | 8804 | 349 | 495 | 0 | 6 |
| `cascade` | 8805 | 168 | 642 | 0 | 51 |
| `faults`, 6 × 2, density 0.25, with a ladder and pixels | 8806 | Over 1% plain in the worst 10 s | 1,596 | 0.08% | 0 |
| `parts`, with a ladder and pixels | 8807 | 120 | 1,321 | 0 | 27 |
| `overload` | 8808 | | 1,890 | 53% | 0 |
| `thin-links` | 8809 | 1,711 | 1,947 | 0.01% | 38,017 |
| `final`, 6 × 3, capacity 1,800, 180 s, cost 100 | 8810 | 340 | 408 | 0 | 0 |

`silent.toml` ran unchanged on 32 cores, on 557d7fc, with seeds 5101 and 5102. Neither had a violation. The longest displaced waits were 995 ms, with two sites silent,
and 430 ms; with one site silent none was over 450 ms.

The independent check's six suites (seeds 1441 to 1446), its conformance tests and the ten-minute encoder run passed on aea3a25.

**One failure is unexplained.** While those and a sanitizer's build shared the host, the browser's test of a silent site over plain HTTP got a segment 2,040 ms after its
scheduled publishing, against the test's limit of 2,000. It kept no trace. That figure includes any delay of the test's own encoder. The other suspect is the player: learnt
timers can put its first hedge as late as 1,400 ms, which leaves little for a cold fallback. Ten copies on 8 cores starved the encoders by over 20 s, and so showed nothing. On a quiet host, eight runs gave 269 to 324 ms. The test and the player are unchanged.
[Later traces](fresh-machine.md#tests-that-failed-now-and-then) point to the encoder, but [the player could also be that late](bugs/second-hedge-came-past-the-deadline.md) if its first fallback was silent too.

## On 8edc739

Each ran once on a VM of 8 vCPUs, with its viewers. Every total was exact, and the only violations were `starved`'s late segments.

| Scenario | Seed | Late | Headline, ms | Longest wait for video, ms | Plain | Joins refused |
|---|---|---|---|---|---|---|
| `starved`, 5 × 1 | 9904, 9908 | **4,994**, 0 | | Some never came; 1,909 | 35% | 874, 1,008 |
| `faults`, 6 × 3, half the density, cost 100 | 9901 | 0 | 549 | 859 | 0.09% | 4 |
| `two-at-once` and `mid-seal`, the same | 9907, 9910 | 0 | 163, 173 | 922, 893 | 0 | 122, 59 |
| `cascade`, at the manual's size | 9902 | 0 | 151 | 753 | 0 | 84 |
| `overload`, the same | 9903 | 0 | | 1,853 | 51% | 0 |
| `thin-links` | 9905 | 0 | 1,459 | 1,798 | 0.01% | 38,298 |
| `parts` | 9909 | 0 | 46 | 1,244 | One in 30,000 | 26 |
| `final`, 6 × 3, capacity 1,800, 180 s, cost 100 | 9906 | 0 | 421 | 628 | One in 38,000 | 0 |
| The seven `cases`, cost 100 | 9911 | 0 | At most 224 | At most 588 | 0 | At most 110 |

`faults` did worse than on aea3a25, with another seed on another VM. We did not run the two in turn.

`silent.toml` ran unchanged on 32 cores, with seeds 9931 to 9933. None had a violation or a plain segment. The longest displaced waits were 907, 439 and 855 ms.
