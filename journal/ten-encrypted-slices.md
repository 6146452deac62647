# Ten encrypted slices, and what encryption costs

## The problem

Some Widevine devices accept only ten subsamples in a picture, and `cbcs` has one for each slice. A 1080p key frame with bands has 28 slices: two of the play, two
black rows, and three for each of eight rows of bands. A slice runs along a row, so bands that stand side by side need one in every row.

Apple's players are reported to ignore the table of subsamples, and to decrypt every slice that they find. No device of either kind was tried.

## Options

| Design | Encrypted slices | Cost |
|---|---|---|
| Encrypt every slice, as a packager would | 28 | The same as the last row. It is built, and Apple's players get it. |
| Encode each combination's bands together, as one slice | 4 | 1.2 to 1.5 ms for each combination in each segment, where splicing takes 0.005 ms. Sending a viewer its 1080p segment takes about as long, so an edge whose viewers all differ would need twice the processor. Only the encoding was timed. |
| Stack the bands, each as wide as the picture | 6 | It changes the look: the radar and the logos would get a third of the height. Not built. |
| **Leave the added slices clear** | **2, in 3 subsamples** | Chosen. |

The bands show only what the clear `emsg` box already says, so no secret is lost. The price is a second form of each banded segment. `User-Agent` chooses it, and an edge makes it
only when an Apple player asks. A CDN has only the first form, so those players stay at the edge.

An encoder's own slices are always encrypted, so a `metadata` match whose pictures have more than ten still has more than ten.

## What each step costs

`experiments/band_slices` timed one 1.65 MB segment of 1080p25. These are medians of processor time from three runs on a busy 32-core host, in microseconds.

| | A clear match | Clear bands | Encrypted bands |
|---|---|---|---|
| Encrypting the base, once for a rendition | 0 | 413, 461, 483 | the same again |
| Preparing it for bands, once | 2,750, 306, 290 | 336, 440, 566 | 305, 396, 542 |
| Each combination | 1.3, 1.9, 2.0 | 5.0, 4.6, 4.8 | 4.2, 4.1, 5.4 |

The first run's 2,750 is an outlier that was not looked into. The tables add 751 bytes to the segment.

So an edge pays about 0.6 ms for each rendition and 3 µs for each combination, and nothing for a viewer's bytes. With 300 viewers who all differ, that is 1.5 ms of the 400 ms or so that a 2 s segment costs it: 0.4%.

The first try at a whole edge used `rehearse`, with up to 300 viewers of 1080p over HTTPS. On the same busy host, with a clear and an encrypted match running at once:

| Pair | Clear: seconds in 12 s, answers in the run, joins refused | Encrypted |
|---|---|---|
| 1 | 2.21, 2,408, 138 | 1.90, 2,258, 151 |
| 2 | 2.76, 3,618, 0 | 2.57, 3,306, 35 |
| 3 | 2.53, 3,646, 0 | 1.99, 2,428, 140 |
| 4 | 2.79, 3,615, 0 | 2.69, 3,425, 21 |
| 5 | 2.11, 2,332, 150 | 2.56, 2,214, 162 |
| 6 | 1.87, 2,185, 156 | 2.15, 3,322, 35 |

For each answer the encrypted edge used 2% more on average, but single pairs range from 24% less to 28% more. So this neither shows nor rules out a cost of 5%, and it needs an idle machine.
No answer was wrong. Segments were late in two runs, the clear one of pair 1 and the encrypted one of pair 5.

The encrypted edge refused more joins, and we guessed that each joiner's request for the key was to blame. On idle cores it still refused 168, and the clear one none. But the rehearsal's viewers decrypt
as they read, which probably made their link look full. With viewers that decrypt nothing, both edges served all of theirs.

`experiments/band_slices/edge_cost.py` has 240 such viewers, with 120 combinations of 1080p25 at 6 Mbit/s over HTTPS. The edge has one core of ten that were kept idle, on a host whose other cores were busy. These are its processor seconds in 20 s, in turn, on 4f68f35b:

| Pair | Clear | Encrypted | Cost | Slowest answer with the new key |
|---|---|---|---|---|
| 1 | 2.044 | 2.004 | -2.0% | 26 ms |
| 2 | 2.198 | 2.269 | 3.2% | 51 ms |
| 3 | 2.219 | 2.251 | 1.4% | 41 ms |

That is 1.0% in all, against a goal of 5%. Each encrypted run includes a rotation, at which all 240 ask at once for the key and two inits, as stock players do.

On 59b23d5a, again on a busy host, the clear match took 1.947, 1.898 and 2.005 s, and the encrypted one 2.050, 1.719 and 2.051. That is 5.3% more, 9.4% less and 2.3% more, or 0.5% less in all. No new key took over 35 ms.
