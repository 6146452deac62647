# Descriptors: prepared once a segment, from integer state

**Problem.** A site makes thousands of descriptors in the 300 ms after a base segment arrives, and the compositing
call, which may not be touched, should be all that they cost. The bytes must also be the same on every node, since a
composite made on one machine is served by another.

**Options**, measured by `experiments/overlay_cost` (20 languages, 12 layers, ten minutes into a generated match;
medians of 2,001, on a 32-core host with a load average of 22, so the composite is slower than on an idle one):

| Step | Time |
|---|---|
| Each descriptor from the seal's figures | 13.6 µs (`score`), 28.2 µs (`radar`) |
| Fragments for every language and layer, once a segment | 55 µs |
| Each descriptor from those fragments | 1.0 µs, whatever the layer |
| A whole composite at cost 1,000 | 438 µs |
| A whole plain segment | 8.4 µs |

Fragments pay for themselves after five combinations. The gain is 3 to 6% of a composite: smaller than I had guessed,
but nearly all that was there to gain. What is left is 0.2%.

**Size.** Descriptors are 675 to 870 bytes, and 1,103 for `radar`; the five listed events are most of that. Positions
are pairs to 0.1 m. I dropped a `retracted` flag on cancelled events: the retraction is always listed after them, so an
app can tell. A seal's figures are 751 bytes, against 22 KB of tracking for the same 2 s.

**The same bytes everywhere.** Positions become whole centimetres as they are read, and all sums are integers. The one
floating-point step is a square root, which IEEE 754 rounds exactly. The figures and the snapshot are one protobuf
message with no maps, and a property test resumes from a snapshot at random points and compares bytes.

**Dirty tracking.** Dropping every frame that is older than the newest would freeze the layers for an hour if the
tracking system's clock were set back an hour, so a step back of 15 s or more starts afresh. A step faster than 45 km/h
was capped, not dropped, so that a noisy feed still added distance. [That was wrong](bugs/top-speed-was-the-cap.md).

**Not tuned.** An origin spends 99 µs validating a frame and 60 µs folding it, in nlohmann-json: about 3 ms a segment.
simdjson would cut that, but the canonical text needs a tree that can be edited, and nothing showed it to matter.

## What the bad-input checks found

- Variants of a user's events file (73 in all): CRLF, a BOM, blank lines and accents were right at once. `"type":"Goal"`
  was accepted as an unknown type and so vanished from the overlay in silence. The API must allow unknown types, so
  `touchline feed` now refuses a near miss and warns of any other. Every syntax error had the same message; it now
  gives the byte and the text round it.
- libFuzzer under ASan and UBSan, 60 s a target (`tests/fuzz/run`): catalogue 876,000 inputs, credentials 1,699,000,
  events 72,000, fMP4 6,334,000. Nothing failed. The events target is slow, so its run is shallow.
