# Audiences that should fit, in simulation

Rehearsals of real video and of fast crowds show edges going plain, refusing joins or running late where arithmetic says that the work fits.
Those runs take a minute each, need a quiet host, and differ from one processor to the next. Before the load controller is replaced,
each fault needs a seeded test that fails for the same reason. They are in `tests/edge/capacity_test.cpp`, as expected failures.
Each has a twin that passes and differs only in the trigger, so a broken rig cannot pass for the bug.

| Case | Trigger | Result | Twin | Result |
|---|---|---|---|---|
| 1080p at 700 µs a segment, three edges | 1,000 viewers each, or 36% of the loop | 54% plain, 1,595 to 1,673 refusals, about 2,450 of 3,000 admitted | 550 each | Clean |
| A rush: 700 viewers at each of five edges, on hosts ten times slower than real ones | They come in 12 s | 1,066 to 1,512 refusals | In 48 s | Clean |
| Links that carry 100 stock players each are filled, and one site is killed | 40 sites | 86 admitted a link. 166 late in the first 10 s, and 809 in the next | 7 sites | 65 a link, none late |
| The same with the simplest player that can be moved | 40 sites | 77 late, and then 152 | | |
| Five such sites | The map also names five removed ones | 363 admitted, where three links carry 300 | None removed | 281 |

The first two rows are three seeds, and the others one.

## Causes

- **HD goes plain** because `plain_only()` is true once a burst takes 550 ms to write. A plain segment takes as long to write, so that saves nothing.
- **The rush is refused** mostly because `loop_cost` lets a caller cost at most 30 writes, and charges the rest to those who watch. With 150 in place of 30,
  everyone gets in, but the three seeds still have 541, 527 and 0 refusals. So the constant is not the whole cause. The gate that remains was not traced.
- **Fallbacks overfill** because the room that is kept assumes that lost viewers spread over all sites. They go to their shards' first fallbacks,
  and a machine has four shards. Each fallback gains a quarter, and 86% of a link becomes 108%.
- **Removed sites count as room** because that share is worked out from the length of the map's list of sites, which never shrinks.

## Wrong guesses

- I expected one edge to show the rush, as a real one does: 1,200 viewers in 20 s, at 9 ms a join. It gave 0, 0 and 2 refusals. A lone edge keeps no room for a
  lost site and gets no standbys, so the miscounted handshakes only just reach its limit. Three edges with cheaper joins gave none at all.
- I meant players that can be moved to be the twin of the stock players, since edges can redirect them. They are late too, though less.
  This player waits for an answer however long it takes, and a move needs a request at the live edge.
