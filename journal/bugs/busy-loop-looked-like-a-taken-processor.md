# A busy event loop looked like a processor that had been taken away

When 7,000 viewers joined each edge of one core within 12 s, 41 to 84% of all segments were plain on AMD EPYC hosts. It went on after the joins had ended,
while video took under 200 ms and the edges logged no trouble.

## Cause

Commit 98203a91 made an edge give up composites early when its processor has been taken, so that the simplest player does not leave. Its evidence was the
compositor's *slowdown*: the time from handing out a batch until the loop hears that it is done, over the batch's processor time. At a slowdown of 4,
composites were given up 1,150 ms sooner, and sooner again by the time to write to everyone multiplied by that slowdown.

That time includes the wait for the loop. Cheap composites take a few milliseconds in all, and a loop that is writing to 7,000 viewers takes about 100 ms to
collect them. So a healthy edge read a slowdown of over 4. With 7,000 viewers waiting, the lead then comes to about the whole deadline of 1,800 ms,
and everything not yet rendered goes plain. The next burst is as busy, so it happens again. The last two steps are from reading the code.
A host with slower hashing reads a lower slowdown, which may be why a Xeon did not show it.

## Evidence

The full scenario needs about 25 cores, so this was played on two sites of two edges, with the same 7,000 viewers for each. Each row is one run.

| Build | Plain segments |
|---|---|
| 28c9a5b | 109,111, or 17%, from second 8 to second 19 |
| 28c9a5b with `outlier_ratio=1000`, which turns off both this rule and the ejection of slow peers | 2 |
| With the fix, and ejection on | 0 |

Three sites of one edge had one plain segment at 28c9a5b, but they refused joins for another reason, and so never had the full rush.

## Fix

The rule now also needs the loop itself to have gone without the processor: the time since the burst began must be four times the loop's own processor time.
A loop that keeps the compositor waiting has been running all along. The rule is also skipped where plain saves no time, as with HD video.

## A wrong start

The first try played all 70,000 viewers on 12 cores. Everything was late with and without the tunable, and almost nothing was plain, so it showed nothing.
