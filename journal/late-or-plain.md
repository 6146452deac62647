# Late or plain

## The problem

When a site cannot composite every watched combination in 300 ms, somebody loses something: either time, or their
overlay. A plain segment also carries no sponsor, so it earns nothing. The choice is one number, how long a viewer
waits for a composite before the plain segment is sent instead.

| Design | Waits for | `TOUCHLINE_TUNABLES` |
|---|---|---|
| The ladder (the product) | 1,800 ms | |
| Only late | 60 s | `render_deadline_ms=60000` |
| Plain at 300 ms | 280 ms | `render_deadline_ms=280` |

The rivals are the product with that number changed (when these runs were made, by a separate build). All three make the
most watched combinations first.

## Measured

    bench/parts/run ladder build/release/touchline

One site of four machines on four cores of an 8-core EPYC virtual machine, viewers on the other four, at commit
95bd63e. The match is that of `overload.toml`: cost 12,000 and 26,880 combinations. Runs last 28 s and alternate,
and ranges are over seeds 1 to 3. The plain share is from second 8, when all have joined.

| Audience | Design | Plain, % | Own overlay in 300 ms, % | Longest wait for video, ms | Violations |
|---|---|---|---|---|---|
| 1,500, skewed | Ladder | 0 | 47 to 49 | 1,488 to 1,564 | 0 |
| | Only late | 0 | 47 to 50 | 1,503 to 1,564 | 0 |
| | Plain at 300 ms | 58 to 61 | 40 to 42 | 243 | 0 |
| 8,000, skewed | Ladder | 26 to 27 | 39 to 40 | 1,780 to 1,798 | 0 |
| | Only late | 0 | 37 to 42 | some never came | 46,641 to 54,121 |
| | Plain at 300 ms | 66 to 67 | 33 to 35 | 634 to 644 | 0 |
| 5,000, flat | Ladder | 62 to 65 | 9 to 10 | 1,780 to 1,798 | 0 |
| | Only late | 0 | 6 to 9 | over half never came | 59,026 to 62,592 |
| | Plain at 300 ms | 93 to 94 | 7 | 607 to 615 | 0 |

- **Only late** is the same as the ladder while the work fits in a segment. Once it does not, the backlog grows with
  every segment, and video is lost with it.
- **Plain at 300 ms** keeps video prompt, and leaves the cores idle for seven eighths of the time. It makes about
  160 composites a segment where the ladder makes 1,360. At 1,500 viewers it takes the overlay from six in ten, and
  nobody needed to lose it.
- Running late costs the punctual viewers nothing. Their composites come first either way, so the ladder's share
  within 300 ms is no lower than that of the design that gives up.

The ladder stays. Its price is that rare viewers' video comes up to 1.8 s late, which a player's buffer must absorb.

## Against the least that the CPU allowed

Before each run the script times the transform on the four cores at once. It then draws audiences as the scenario
does, and gives overlays to the most watched combinations that would fit in the whole 2,000 ms, with no time for
writes, the ledger or the origins, which share those cores.

| Audience | A composite, ms | Least plain, % | Composites made | Least for that many, % | The ladder, % |
|---|---|---|---|---|---|
| 1,500, skewed | 4.5 to 5.0 | 0 | 1,014 to 1,030 | 0 to 0.2 | 0 |
| 8,000, skewed | 4.9 to 5.1 | 22.2 to 22.7 | 1,349 to 1,370 | 25.5 to 25.6 | 25.6 to 26.9 |
| 5,000, flat | 4.9 to 5.0 | 58.3 to 59.4 | 1,305 to 1,433 | 62.6 to 65.2 | 62.1 to 64.7 |

The ladder is 3 to 6 points over the least. Nearly all of that is composites not made: makers stop at 1,750 ms, an
eighth short of the period, so that plain segments are written in time. The order costs little, although each maker
ranks only its own combinations and starved ones are moved up.

The least is an estimate. Its audience is drawn again and is not the run's own, which is how the flat row can come
out under it. The timing of the transform also moved between 3.2 and 5.1 ms over all 27 runs on this virtual
machine. At 4.3 ms, the least for 8,000 viewers is 19%.

Several sites, with spill and refused joins, are in [bounded-loads.md](bounded-loads.md).
