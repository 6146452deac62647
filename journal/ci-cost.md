# What a CI run costs in disk space and time

## The problem

A run filled a disk that had 9 to 13 GB free, in the sanitizers' tests, and had taken 40 minutes. The clone alone had grown to 6.1 GB.

## Disk

| Cause | Mend | Effect |
|---|---|---|
| Each etcd member reserves two log files of 64 MB. Eleven suites ran at once, and one test starts seven clusters. | `with_sparse_logs` fails that one `fallocate`, and etcd then makes sparse files. | A new cluster takes 0.3 MB, not 367. |
| Each library held a copy of its objects | Thin archives | 173 MB less in the release build, and more in the others |
| The sanitizers' debug information and relocations | `-gz`, and programs at a fixed address | Not measured apart. That build is now 2.1 GB. |
| Builds that no later step needs | `.ci/run` deletes the release build's objects and tests, and the fuzzers. | The release build falls from 1.1 GB to 0.25. |
| Failed tests keep their folders, and rehearsals with findings keep their logs | The run has a temporary folder of its own, and a tested rehearsal uses its test's. | Nothing is left. |

The peak is now 3.3 GB: 3.0 for the clone and 0.3 of temporary files, by `du` every 4 s. Debian's packages are not counted.

etcd 3.4 has no setting for the size of its logs, and as a Go program it ignores `LD_PRELOAD`. A memory file system would have hidden the cost of
flushing, and depends on the host. Half of a sanitized program is `.data`, so dropping the line numbers would gain little.

## Time

Processor seconds for one file, one run each on a busy host:

| File | clang-tidy 19 | 22 | g++ | With a precompiled header |
|---|---|---|---|---|
| `src/edge/node.cpp` | 48 | 8 | 11.7 | 8.8 |
| `src/main/keys.cpp` | 48 | 10 | 15.0 | 13.5 |
| `tools/rehearsal/run.cpp` | 39 | 8 | 12.3 | 8.7 |
| `tests/cluster_processes/backup_test.cpp` | 37 | 13 | 22.3 | 20.9 |

- **clang-tidy 22** no longer matches its checks against system headers, and that is the main gain. Every check of 19 still runs. Nine new ones are off.
- **A precompiled header** of the standard library, Abseil, protobuf, spdlog and JSON was expected to halve the builds, since parsing is half of
  a file's time. It gained 6 to 30% and took 182 MB for each set of flags, so it is not used. A trace of 60 files showed no one header to blame.
- **Unity builds** were not tried: names in unnamed namespaces would have to be unique in a whole library.
- **Tests** mostly wait, and used 6 to 10 cores when 16 ran at once. So there is one for every two cores, where there was one for three.
- **Shards.** Under the sanitizers `feed`, `placement` and `sessions` take 140 to 250 s, and started last. They kept the run waiting for two minutes.

## What failed on a busy host

With a load average of 80 to 250 and the tests at a low priority, six real-time suites failed within two minutes. A rehearsal's own
loops were up to 8 s behind. Nothing was changed for those.

One failure, at a load of 60, showed two faults. An origin counted and logged a discontinuity only if etcd's answer said that its seal held. When
a write was repeated or its answer lost, the request later found its own signature and answered, but reported nothing. Now it reports then too.
One that gives up with a 503 before it learns the outcome still does not. The test also read the count at one origin, though another takes
over a seal after 200 ms. It now adds up all three. Which of the two had happened in that run is not known.

## A whole run

On 4585047, in a fresh clone on 32 cores with the Debian packages already installed, `.ci/run` passed in 21.5 minutes. The release tests and the sanitizer's took 4.4 minutes each.

## Precompiled headers

Most files include the standard library, fmt, Abseil, protobuf and the JSON library, so those are now compiled once. clang-tidy cannot read GCC's precompiled form, so `make lint` has a build folder without it.
That also shows when a file lacks an include of its own. The gain was not timed alone.

## From 55 minutes toward 25

By 0.7.0 a run took 55 minutes on 32 cores. Its stages took turns, and twelve times a suite had the whole machine to itself. So the aim was to take less processor time, and then to leave none idle.

**Where the time went.** We timed every release suite, with its children, on a busy machine. They took 9,900 s end to end, and 7,300 s of processor. The origins' suites took 860 s of that, and in one shard 95% of it was ffmpeg, since each shard encoded the same video again.
Suites of real processes spend theirs mostly on waking up, in etcd above all.

| Change | What it gained by itself |
|---|---|
| Eight files compiled as one | The release build with its tests went from 110 core-minutes to 53. That is less than the 2.7 times that a sample had promised. About 100 private names had to change. |
| Test video encoded once a run | With the video already there, all but the largest simulations ended within a minute on 24 cores. It was not timed alone. |
| Three queues of tests at once, with eight cores for those that must keep up | The release suites take 9 minutes. Those eight alone took 7, and no longer add to the rest. |
| Other builds and lint beside the tests, at a lower priority | The machine is busy nearly throughout. |

**The risk of unity builds.** A private name in one file can hide another file's outer one. Three functions did, and failed to compile. A search of the constants found none that did so silently. Lint still reads each file alone.

**What failed.**

- **A network namespace for each suite.** With only loopback, eight browser suites failed. We take it that Chromium then calls itself offline, and the players wait. Suites already have loopback addresses of their own, so they need none.
- **Builds on the same disk as the tests.** Processor priorities do not cover writes. An etcd member's flush took 3.7 s while compilers were writing, and a rehearsal had 40 late segments. Those builds now go to memory.
- **Clang for the sanitizers.** It built the product and one suite in 1,790 s of processor, against 2,680. But one simulation failed under it: in `restless_crowd.three_times_too_large_keeps_them_on_time_through_dear_ads_and_a_lost_site`, seed 2 kept only the first 14 viewers on time, where 92 fit.
  The likely reason is that the compilers evaluate arguments in different orders, so that a seed plays another story. We went back to g++, so that a failure under the sanitizers replays in the release build. **That story was not traced, and is probably a real weakness of the seats.**
  Clang's run did find a write to a stack frame that had gone, in the simulated edge. Its allocator also needs `allocator_release_to_os_interval_ms=-1` to start under libfaketime.

Simulations now wait for the other suites, so the time after which one counts as hung went from 900 s to 2,400. Lint's packages are now installed before `make test` runs, so a test that came to need one would not be noticed.

**Whole runs,** each in a fresh clone on 32 cores, with no compiler cache and Debian's packages already installed:

| Commit | Order | Time | Outcome |
|---|---|---|---|
| 9ad15623 | The other builds start after the product's, and races come last | 27.5 minutes | Passed |
| e5e6fbd7 | They start at once, and races come before the sanitizers | 25.2, with some other work beside it | Two tests failed |

One failure was [a real fault](budget-for-moves.md#a-budget-that-refused-joins-with-room). The other was `test_https_to_a_slow_origin_loses_nothing` under the sanitizers, which lets an origin run for 5 ms in every 205. It failed in two of three runs beside the sanitized simulations, and passed four of four without them.
We have not traced whether a segment was lost or only late. Until then the sanitized suites of processes wait for a quiet machine, which should add about five minutes, and has not been timed.

**What stands in the way.** A run takes about 41,000 s of processor, or 21.5 minutes of 32 cores. Lint and the fuzzers' build take 12,200 s, the sanitized tests 11,300, their build 6,300 and the release tests 5,800.
