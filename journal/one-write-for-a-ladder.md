# One write for a ladder's tracks

Each upload changed the match's head by a compare-and-set of its own, and those take turns. With origins 150 ms apart, one costs 150 ms beside etcd's leader and 300 ms elsewhere.
So 16 tracks needed at least 2.4 s of every 2 s, and [a twin's](twins.md#a-slow-takeover-at-150-ms) needed as much again.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| `ingest` sends whole segments as one multiplex, as it does parts | Other encoders would gain nothing. |
| A record in etcd for each staged track | Sorting uploads into runs reads all of them together, and it is a new format. |
| Hold a track until its ladder is whole | An encoder that waits for each answer would never send the next. |
| **A write also has the uploads that are ready behind it** | Nothing waits that did not wait before, and the stored result is what separate writes would have left. |

The first request in a lane makes a draft of the head, and each ready one behind it adds itself and its signature. If that completes the first one's segment, the same write seals it.
The others then find their signatures, as any request does whose answer from etcd was lost. Inits, playlists and subtitles share writes too, and so do the parts that came during a write.

## What else ignored the distance

- **Waits for an upload on its way through etcd.** A twin's 300 ms is less than the live encoder's copy needs to be seen at another origin. That wait and those before a first seal now add `sealing_ms`, which is five round trips. Adding it to the wait for a late track too [was a mistake](bugs/lost-track-held-video-between-regions.md).
- **The twin's wait began when it was staged,** which is after any election. It now begins at its arrival, so the two overlap.
- **A second copy cost a write.** `ingest` copies an upload to the next origin after 500 ms. A copy from an encoder that sends in order is now answered from the cache.
- **A standby's part cost a read of etcd,** only to be passed over. A part that a stale cache passes over now goes with the next.
- **Blobs were secured one after another,** for a multiplex's inits, a twin's parts and silences.
- **`ingest` sent its first 49 files one at a time.** They now go in four groups.

A standby's segment still costs its write, since that is how the origins know that the twin is alive. The copy after 500 ms was kept on purpose. A far origin's write can keep losing to the live encoder's parts,
and the copy at the live encoder's origin then takes its turn in that lane.

## Results

The changes were made together, so what each gains by itself is not known.

In `FarLadder`, two simulated encoders send 16 tracks at 150 ms, and the live one's region is lost twice. Before, every seed with whole segments ended about 47 s behind, with waits of 20 to 24 s.
One seed of three in parts waited 4.04 s. Now none waits over 4 s.

`experiments/regions/twins.py` ran two real `ingest`s with two renditions and 14 commentaries at 150 ms, on five shared cores. These are a viewer's longest waits between segments, in one run of each kind.

| Segments | Killed | Frozen | Cut off | Wiped |
|---|---|---|---|---|
| Whole | 3.7 s | 2.4 s | 2.4 s | 2.4 s |
| In parts | 3.0 s | 2.8 s | 2.4 s | 2.8 s |

Both gave each frame once, with no discontinuity.

Two earlier runs of nearly the same code failed, with waits of 12 and 21 s, and lost frames. All 14 commentaries then had tones, and the encoders made a segment only every 2.7 to 3.5 s on those cores.
An encoder that falls far behind its source is no twin of one that has just joined it. In the runs above, 13 commentaries are silent, and the encoders kept pace.

The model that tested ladders later saw takeovers of 4.7 to 9.4 s with whole segments, on starved cores. So on real processes, a wait of under 4 s rests on the one run above. It has not been repeated on idle cores.
