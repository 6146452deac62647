# The standby raises the alarm

## The problem

With [learnt timeouts](failover.md) alone, one silent site cost up to 1,061 ms on real machines, against a goal of 600. A viewer learns how
late its own segments come. A rare combination takes 250 ms with no fault, so its viewers hedged after 500 ms, to a fallback with no lease
and no composite. The figure is also a maximum over 3,600 estimators, so it belongs to whichever had a bad sample lately, or had just joined.
No tuning of an estimator mends that. The fallback, meanwhile, had known of the silence for 300 ms from the missing keepalives.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| The viewer's own machine sends a sign of life when the base arrives | A second write for each viewer who is still waiting, inside the burst, which is mostly writes. Browsers do not show a 1xx. |
| Hedge at a fixed 300 ms after the base | Every viewer of a slow machine or a full link hedges until its budget is gone. |
| The fallback takes leases and orders composites for the lost viewers | It saves about 100 ms, and the viewer still leaves after 500. |
| A second standby, so that one can be held and one kept free | Three connections and four handshakes a viewer. |
| **The standby request is held, and answered when the keepalives stop** | It costs what the idle standby did: one request in 45 s. |

The price is that HTTP/1.1 cannot send a hedge on a connection whose request is held. So a hedge that the viewer's own timer causes needs a
new connection. We let the lack of an alarm stand for "stay", and allow one such hedge, later than before. It is needed only when the
standby's site is silent too. Joins now put a site that is not a neighbour first, so the likeliest pair of losses is handled by the alarm.

Three rules keep the alarm from moving viewers needlessly:

- **Its threshold is 1.7 times the longest gap seen in two of the last four periods.** A full link delays keepalives in every burst, and is learnt. One
  hiccup is not, or the worst of 45 links would set the longest wait. At first the time before a peer's first keepalive counted as a gap; a unit test found that.
- **It is only a hint.** The hedge arrives a round trip later and is judged afresh, at 250 ms of silence. So the round trip overlaps the wait to be sure.
- **The viewer heeds it no earlier than 300 ms before its segment is due,** and the hedge's `wait` outlasts the first request's. Otherwise a stall between bursts would move
  everyone, and a site that is itself cut off would win viewers with a 204.

## Results

Six sites of three 2-vCPU VMs, with 10 to 80 ms emulated between sites, and 21,600 viewers on six other VMs, over HTTPS, at cost 1,000. With no fault the slowest 1% waited
about 265 ms. Every run had exact totals and no violation. Faults were applied from outside, and began up to 220 ms before a burst or 140 ms into it.

| Viewers 30 ms from every site | Before | 9f228a0 | e0faa1a | 71be38d |
|---|---|---|---|---|
| One site silent, longest wait in ms | 1,061 | 475, 528 | | 431 |
| Two neighbours | 982 | 531 | 668 | 624 |
| A site and some of its viewers' standby site | | 1,533 | 875 | |
| Two neighbours, at 100 ms with 1% loss | | 1,628 | | 919 |
| Viewers cannot hear a healthy site | 1,928 | 1,728; see below | | 1,780, once |
| A site cut off: joins over a second | 11 of 30,877 | 0 of 28,399 | | 0 of 28,510 |

The "before" runs were on other VMs, on another day.

The 1,533 ms led us to the margin of new viewers, below. We did not find that viewer's record, so the cause is a guess that one later run agrees with.

In the first deaf run 3,501 viewers moved once. Later, machines that were running late gave about 23 other viewers to that site, which looked empty and healthy, and they too
waited until the deadline, up to 1,986 ms. The cluster does not learn that a site is deaf for everyone.

### `silent.toml`

It is harder: farther sites are up to 110 ms from a viewer, and its faults follow one another, so that many viewers are guests of another site. On the same hosts, with its
`busiest` and `random` sites drawn beforehand so that the hosts could apply the faults:

| Longest wait, ms | One site, between bursts | One site, in a burst | Two, between bursts | Two, in a burst |
|---|---|---|---|---|
| e0faa1a, with 30 ms more than the file asks | 489 | 563 | **1,061** | **1,030** |
| e0faa1a, as the file asks; faults 100 ms into the burst | 437 | **789** | **1,196** | 930 |
| The same, another seed | 479 | **692** | **1,104** | **1,040** |
| 71be38d, faults at the start of the burst | 515 | 513 | 547 | 972 |
| The same, another seed | 548 | **647** | **1,030** | **1,020** |

The file unchanged, on one VM of 8 vCPUs with 9f228a0, which is too small for it: with no fault the slowest 1% waited 750 ms, or 380 ms at cost 20.

| Longest wait, ms | One, between | One, in | Two, between | Two, in |
|---|---|---|---|---|
| Seed 201 | **1,030** | **1,347** | 992 | **1,416** |
| Seeds 202 to 204, `--cost 20 --threads 1` | 425, 430, 443 | **741, 634, 736** | 510, 568, 772 | **1,082**, 870, **1,082** |

None of these had a violation. Two things stop the goals:

- **A site that falls silent during its burst, with a distant fallback.** The alarm, the hedge, the lease, the composite and the answer come one after another: about 270, 55, 80, 150 and 55 ms.
  A standby request that named its session would let the fallback start the lease and the composite with the alarm, and save about 190 ms. That is the next thing to build.
- **Guests.** A viewer who has been moved to a near site has its standby at home, and those two are often the neighbours that fail. It then hedges by its timer, at 450 to 600 ms,
  on a new connection of three round trips. A fallback could decline to watch its neighbour, but each move would then cost another handshake and leave the viewer unwatched for longer.

### False alarms

Over HTTPS, with 5 sites of one edge for 110 s, on one VM of 8 vCPUs. Other changes lie between the two commits too. In the first two pairs the two scenarios ran at the same time, which was
a mistake: they starved each other, and both builds had late segments.

| False alarms (late segments) | Before, c6a7c8c | With the alarm, d4ddb16 |
|---|---|---|
| `starved` at half the density, two seeds | 32,864 (51,594); 9,869 (1,502) | 15,523 (15,846); 12,503 (3,465) |
| `thin-links`, beside those | 609 (535); 705 (0) | 689 (1,435); 447 (0) |
| `thin-links` alone, two seeds | 833 (0); 879 (0) | 602 (0); 990 (0) |

Neither build is ahead by more than the spread. Alone, on 71be38d, that `starved` run had 9,138 false alarms and no late segment. The alarm costs most at a site that is itself cut off: it hears
no keepalives, so it alarms everyone, which was 2,570 false alarms. On thin links viewers opened 4 to 9% more connections.

### A deadline that moved

`cascade.toml` at 8 × 3 on one VM of 8 vCPUs has bursts of 1.0 to 1.3 s with no fault, so viewers spend their hedge budgets. It is plain HTTP, with no standby. Every run had seed 7201.

| Late segments | At the silent site | At the killed site, 80 s later |
|---|---|---|
| c6a7c8c | 2; 4 | 36 |
| 71be38d | 91; 5; 0 | 1 |
| The same, with fallbacks in their old order | 0; 5 | |

The second column was a fault in the players: a 204 or an error began the 1.4 s again. That is mended. The first is not. The deadline runs from the viewer's own due time, which there is 600 ms after the base, and
a takeover then took 350 to 850 ms. Counting from the base needs its age in every answer, and would overrule "stay" sooner on starved machines. We did not try it.

### The browser

Chromium on loopback over HTTPS, three runs each (`tests/web/player.test.js`). The late segment came 150, 125 and 113 ms after publishing with the site frozen, and 459, 440 and 477 ms with its first fallback frozen too.

## A cut-off site's joins

Eleven of 30,877 joins took over a second, all as the cut began: they had passed the check of the feed, and then waited 1.5 s for a quorum. A site whose keepalives from
two or more other sites have all just stopped now refers its unanswered joins elsewhere. One that knows it is cut off no longer waits 400 ms for a heartbeat first.

## Found on the way

- `Touchline-Stay` was missing from the headers exposed to other origins. A browser therefore took "stay" for an ordinary 204, and moved. The module's tests ran in Node.js,
  which does not filter headers.
- A new viewer polled 3.7 times to find when segments come. `Touchline-Age` now tells it. Our first use of that took a slow composite for a late segment, which gave new viewers of
  rare combinations a margin of 750 ms. The age now only aims the first request.
