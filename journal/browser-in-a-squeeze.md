# The browser module in a squeeze

## The problem

A slow machine now tells players how long to wait. The C++ player makes one request at a time. The browser module makes up to three: the
next segment, the playlist, and whichever older segment hls.js wants. Copying the rules was not enough.

| What happened | Found by | What the module does now |
|---|---|---|
| The playlist is read between two segments, and would hedge by the old timer. | Reading | Every request has the whole of the last `Touchline-Wait`. Counted from the answer, as in C++, a slow playlist would use it up. |
| Only the newest segment request heard the alarm. Another would have sat out 8 s. | Reading | Every open request hears it. |
| A player that was behind fetched each live segment twice, since only the last was kept. | Reading | They are kept until hls.js asks. |
| A browser that waited 55 s skipped segments: they had left the playlist, so hls.js jumped to the live edge. | The starved run below | The playlist is extended instead of replaced, up to 270 s. It is read at least every 20 s plus one `wait`, so that each overlaps the last. |
| After the relief the picture stayed as far behind as its longest stall. | The first run | It plays at 1.1 times the speed. |

hls.js's own time-outs are in its loader, which the module replaces, so they never fire. We guessed that this was all that could make it skip.
Its `maxLiveSyncPlaybackRate` acts only within one target duration of the usual place, and would also undo a viewer's pause.

## Results

`experiments/browser_squeeze/run.js` puts headless Chromium behind the rehearsal's queue, beside its viewers, for 140 s. The browsers watch a second
match, with real video. Each run had six browsers with this module and six with that of cd23e78, on one shared host. Each is one run.
Late is over 2.3 s after publishing. Connections are sampled twice a second, so a short one that was reset can be missed.

| | `scenarios/squeeze.toml`: this module | cd23e78's | `deep.toml`: this module | cd23e78's |
|---|---|---|---|---|
| Played every number once, in order | 6 of 6 | 6 of 6 | 6 of 6 | 6 of 6 |
| Late segments, each | 0 | 1 to 11 | 13 to 22 | 11 to 13 |
| Longest wait | 2.1 s | 3.7 to 12.6 s | 24 to 39 s | 20 to 23 s |
| Last late segment, after the relief | | Up to 1 s | 7 to 26 s | 3 to 7 s |
| Hedges, each | 0 to 2 | 1 to 6 | 5 to 9 | 13 to 19 |
| Connections in all, each | 4 to 8 | 5 to 7 | 8 to 17 | 13 to 23 |
| Most at one host | 3 | 4 | 4 | 5 |
| Picture behind at the end (about 5 s at first) | 4.4 to 5.3 s | 4.4 to 12.8 s | 15 to 33 s, and falling | 20 to 23 s |

In the squeeze the rehearsal's 6,000 viewers had 50,856 late segments, 90% goodput and 18,911 connections. In `deep.toml` the queue carried a tenth
of the need, and goodput was 7%. There the old module recovered sooner. It probably gains by asking again while the others wait, which
cannot work if everyone does it; we did not test that.

Two earlier runs lacked the extended playlist:

- With a load average of 40 to 50 on 32 cores, two of six browsers fell 18 s behind while the network carried 120% of the need. None skipped.
- With a load average of up to 217, the edges used only 55% of the queue. Two of six browsers waited 55 s and skipped, and a third ended 35 s behind.
  The old module's worst wait was 16 s. No later run has had so long a wait, so the mend is shown only by `tests/web/watch_states.test.js`.

Four rules came after all these runs, and have only their tests: patience ends with the standby, a false alarm reopens the standby, so does a 204,
and a "stay" with a wait is not checked again.

cd23e78's module also passes the seven cases of `tests/web/player.test.js` against these edges, with video encoded beforehand. With the live encoder
on a busy host three failed. Traces of two of those cases showed the encoder at as little as half speed, and each live segment delivered within about 120 ms of its arrival.

## Why the live encoder fell behind

When two of those cases failed again, we suspected the new patience. Traces showed no `Touchline-Wait`, and a fallback asked within 130 ms of the fault.
Segments came 2.3 to 2.8 s apart, before the fault too. The feed's ffmpeg used 2.4 cores, nearly all in the scaler, which by default has a thread for each core.
Scaling 4 s of 720p, with a change of colour matrix, took 9.2 s of processor time with 32 cores' threads and 0.7 s with one (one run each).

The feed now has one filter thread. The tests are unchanged. Three runs each of the two cases, at once:

| | Load average on 32 cores | Latest segment |
|---|---|---|
| A thread for each core | About 80 | 3.2 to 8.1 s |
| One thread | About 60 | 137 to 191 ms |
