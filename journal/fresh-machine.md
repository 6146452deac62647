# Building and testing on a machine that has nothing

## The problem

`make demo` and `make test` must work on a fresh Debian 12 with two cores. A development machine hides every
missing package, and has a newer Node.js than Debian's. So the set-up was run in a minimal root made by
`debootstrap`, and the browser tests were run there. The C++ was configured there but not compiled; every system
header and library that the build uses was checked to be present.

## What it found

| Finding | Mend |
|---|---|
| The newest Playwright wants Node.js 20, and Debian has 18 | Pinned to 1.56, which drives Debian's Chromium |
| A test chained a call that returns nothing in Node.js 18, and the run then hung for ever | The test was mended, and every test now has a time limit |
| The stock player test failed whenever hls.js began at segment 1 or later | The test was wrong. It compared the metadata's time with the fragment's start, which mid-stream is the audio's, 0.13 s before the first frame. It now compares with the first frame, within 1 ms in place of 100. |

## The demo's size

Viewers and servers share the machine, and a small site has little to share its composites over. On two pinned
cores of a busy host, 400 viewers a core on 4 sites of 2 gave a headline figure of 254 ms in 120 s, with no
violation. That is too near 300 ms for a slower machine, so the demo uses 300 a core.

## A wrong guess about the build

Each layer is a static library, so all were expected to compile side by side. They did not: CMake makes a
target's generated sources wait for the libraries that it links, so each layer with a `.proto` waited for every
layer before it. Generated sources now have targets of their own.

## Starting 1,000 edges

The launcher was expected to be the slow part, and was not: the edges that were sampled had all started within
17 s. The first run still was not healthy after 180 s. The logs held 312,538 calls that gave no hello in time
and 42,485 that reached their peer: handshakes timed out while they queued for a core, and were made again at
once. The mends belong to the links between nodes and to the choice of replicas, and are in their own files here.

## What the first whole CI run found

- Under `_GLIBCXX_ASSERTIONS`, the JWT library read one past the end of a token with an empty signature. Such a
  token is now refused before the library sees it.
- The test of every origin being down failed with "no join was placed on s2-m1". Its set-up joined and left until a
  viewer landed on the wanted machine. Since joins prefer the maker of their combination, an empty site gave every
  one of them to the same machine. The set-up now keeps the misplaced joins until one is placed. No assertion changed.

## What the run on the merged features found

- `.ci/run` began with `make`, which a minimal Debian lacks. It now installs first. Every system header and library of the build was
  checked against what apt would install on an empty machine.
- Two web suites failed on Node.js 18, which has neither a global `crypto` nor `toSorted`. The development machine's 20 hid both.
- An upload in parts whose encoder died kept two of its three whole parts, if the host was busy. That was the origin's fault and not
  the test's: parts that were waiting for the seal before them were dropped with the connection.
- A sanitizer's report from a node counted only if a test noticed the node. Any report from any process now fails the stage.
- ThreadSanitizer on a pixels match gave 13 reports, all inside ffmpeg, GLib and Fontconfig, whose atomics it cannot see.

On a busy 32-core host clang-tidy took 120 minutes of CPU and the sanitizer's build 45, while the tests, about 25 minutes end to end, mostly
wait. So from 16 cores the compilers of later stages run, at the lowest priority, beside the tests of an earlier one. Two stages never
compile at once, because the number of compilers is set by memory. The browser suites and the planted bugs left the sanitizer's run.

## Tests that failed now and then

- Two Python suites each looked for 100 unused ports and picked a block at random. Started together, they chose the same one, before either had bound it. A block is now
  reserved under an abstract socket's name until its process ends.
- Running the simulations 30 times showed that a seed did not replay: session ids came from the system's randomness. One placement test failed once, with 702 viewers
  against a bound of 700. Ids now follow the seed, and that test replays exactly; its bound and seeds are unchanged, so other ids can still pass it by a viewer or two.
  The edge's simulation varied with the order of hash tables [until later](first-slow-burst.md#simulations-that-replay), and repeating it [found a fault](starved-edges.md#joins).

## Tests that failed now and then

| Symptom | Cause | Mend |
|---|---|---|
| Two clusters on one port | Both found a block unused before either bound it | Blocks are reserved |
| The last 10 frames of ffmpeg's chunked upload were missing, in 12 runs of 60 on six busy cores | With `-http_persistent 1` ffmpeg exits with our previous answer unread. Its kernel resets the connection, and drops what it has not sent: 51 and 18,596 bytes in the two failures that we traced with `TCP_INFO`, and none in 22 passes. | The test asked for bytes that never left the sender. It now uploads as the manual says (60 of 60), and a second test covers the option but for its last segment. |
| A browser's segment over 2 s after its planned publication | In the failures that we traced, the test's own encoder was starved, and published every 5 to 7 s | `.ci/run` no longer compiles while tests run |

We first blamed `POST /end` for overtaking the last part, and the player's learnt time-outs for the late segment. Neither was in the traces.
`nice` had not protected the tests: Linux shares the processor among sessions first, and each browser has its own.

After that, the tests with real processes ran 20 times or more, about half under the sanitizers, eleven suites at once on 16 cores. They failed only in the first round, while
compilers outranked them, and once because two runs had different folders for one lock. The release build's suites also passed on 2 cores, one at a time, in 34 minutes (on aea3a25,
without the alerts and the planted bugs). `.ci/run` takes 23 minutes on 32 cores.

## The README's order

`make build` and then `make test` failed on a fresh machine, and CI passed, because CI installed every package first. CMake had looked for `promtool`
when `make build` configured, before `make test` installed it. The same mistake was silent for Python: without it at that moment, nine suites were
never declared. Tests now name their programs and ctest finds them as it runs. `tests/fresh_machine` configures with those programs hidden, and
checks that the same tests are declared. CI runs the README's two commands before it installs anything else.

To shorten CI, lint now runs beside the instrumented builds, each with half the memory; long suites start first, where ctest's first run had
started them last; and the races stage runs its cluster tests in shards.
