# Judging every answer without becoming the bottleneck

## The problem

A rehearsal has to check 600,000 answers a second against five promises, and also time them to a few
milliseconds. The answers come in one burst every 2 s, so whatever a viewer process does with one answer is added
to the measured wait of all those behind it. And a judge that shares code with the servers would share their
mistakes.

## What was chosen

**Read now, judge later.** On arrival an answer is split, its viewer box is parsed (the receipt is needed for the
next request), and its base and overlay are hashed. One copy of each distinct base and descriptor is kept. The next
request waits in a queue that runs 16 at a time between polls. Judging starts 600 ms later, 64 answers a turn. The
delay is needed anyway: the judge cannot know what a segment may show until the publisher's PUT has been answered
and the coordinator has passed that on.

**Bounds, not an oracle, for the event prefix.** The origin fixes a segment's prefix at an unknown moment in its
PUT. The publisher knows a least value (what was confirmed when the PUT began) and a greatest (what had been sent
when it was answered). Given a `feed_seq` between them, the score and the list of events follow exactly. That
`feed_seq` is the same for all and never falls is checked at the coordinator.

**Each proof once.** The options were:

| Option | Cost | Why not |
|---|---|---|
| Every worker checks what it sees | Workers × distinct overlays × one composite: more than the servers spend | The generator would be the load |
| Each worker checks a fixed slice of the combinations | One composite each | A rare combination is seldom seen by the worker that owns it |
| Shared memory between the workers of a host | One composite for each host | Does nothing across hosts |
| **Workers report each distinct overlay's hash; the coordinator gives its proof to the first that has time** | One composite for the whole rehearsal | Chosen |

Only the last was built. The same reports show that an overlay is the same bytes everywhere, and give the
denominator of `composites_per_combination`. The budget began at 15% of a core for each worker. In a run of 4,320
viewers at the default cost the generator then used 119 CPU seconds against the servers' 619, with 190,000 proofs
checked, so it was cut to 5%. At cost 100, four workers still cover 99.9% of 670,000 overlays.

**Workers poll the coordinator** over HTTP, four times a second, with a sealed message. That needs no listener on a
worker, each exchange is also a clock sample, and a report that is repeated is recognised by its serial number.

## Readings of the definitions

- **Late video is counted from the start of the PUT**, not from `Touchline-Arrived`. Otherwise a site that gets its
  feed late, or an origin that takes 3 s to seal, would never be late.
- **The headline's 10 s slide** by one segment. Fixed windows would halve a bad stretch that lay across two.
- **A viewer is displaced only if it changed machine.** One that stays on a slowed machine counts in the headline.
- **Receipts that were sent are settled even after a silent departure.** Without that, acknowledged and confirmed
  differ by the receipts in flight, and the final count could only be checked within a range.

## Wrong guesses

- A viewer that stops reading had its time-out set to the stall *plus* the usual 2.8 s. When its machine froze
  meanwhile, it failed over 2.8 s after waking, and the judge reported late video that was the client's doing. The
  time-out is now the later of the two.
- Stock players were first counted in `first_segment_p99_ms`, which then read 5 s: one that joins a match two
  seconds old has to wait until there are three segments to stay behind. They are timed apart.
- A violation first said only how late a segment was. That did not tell a client's fault from a server's, so each
  now lists the viewer's last ten failed requests. The next run's list, ten 204s in a row from one cut-off machine,
  named the bug at once.
- At first only the score and the event list were checked against the prefix, so a stats layer drawn from later
  frames would have passed. The radar is now compared with the last tracking frame in the prefix.
- Happenings at round times all fall midway between two segments, and a dead etcd leader is replaced before the
  next PUT: the slowest PUT of such a run took 20 ms. `scenarios/mid-seal.toml` strikes during the PUT.

## What the generator costs

One worker with 12,000 viewers on loopback used 0.37 of a core with the coordinator, about 60 µs an answer, while
the servers used 1.26. In its profile, sending the next request is 40% (the kernel's loopback delivery is charged to
the sender), proofs 20% on their own thread, and receiving 6%; no function of ours reaches 2%. So the part that lies
in the timed path is small, and the rest waits its turn. Its loop was at most 6 ms behind at the 99th percentile.

On loopback the server also pays to wake a worker that sleeps in `epoll_wait`. Three runs each of 24,000 viewers on
four server cores gave:

| Nap after input | Median wait, ms | Server CPU, s |
|---|---|---|
| none | 129 to 137 | 36.0 to 36.8 |
| 300 µs | 113 to 124 | 34.8 to 36.0 |
| 1 ms | 117 to 133 | 34.6 to 35.4 |

Workers nap for half a millisecond. A run with 200 workers and 40 sites on one VM ended with exact totals.
