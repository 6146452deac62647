# Own times for an encoder that sends none

## The problem

a79dc75 took a run's first segment to have ended as it arrived, and let the media timeline give the rest. Whatever delayed
that one segment moved every own time for good, and an own time that is too late shows goals before their picture.

Own time minus the time of filming, with frames fed to ffmpeg at known times, on loopback, one run each:

| Input | a79dc75 | Now |
|---|---|---|
| Live MPEG-TS piped in, default probing | +3,180 ms on every segment | -12 to +94 ms |
| Encoder clock 3% fast, 40 s | Up to +1,056 ms, and growing | -103 to -45 ms |
| Encoder clock 3% slow, 40 s | Down to -1,100 ms, and growing | -56 to +70 ms |

## Options

Only the last was built. The others were ruled out by reasoning.

| Anchor | Fails when |
|---|---|
| Each segment's own arrival | Any queue on the way makes goals early. |
| The encoder's `EXT-X-PROGRAM-DATE-TIME` | It is the encoder's wall clock, taken when the muxer starts, which is after the probing. It is also off by default. |
| The least transit time ever seen | A slow encoder clock makes events ever later. |
| The least in a sliding window | A backlog that outlasts the window is taken for the truth, and goals are early. A long window cannot follow drift. |
| The least seen, falling at once, and rising by at most 1/16 of the media played while the gap is under 500 ms | Chosen. Drift is gradual and a backlog is sudden. |

A sudden, lasting rise has two explanations that the origin cannot tell apart: a queue, behind which the picture is old, or a
source that paused while its timestamps did not. Keeping the anchor is right for the first, and shows events late for the
second. So it is kept and reported as lag, and the operator can clear it. A queue that grows by less than 6% of real time
passes for drift.

## Holding the start

The least transit time is known only once the backlog has gone, and a seal cannot be changed. With the probing above,
sealing at once would leave segment 0 ahead by 3.2 s and segment 1 by 1.2 s. Guessing early instead would make every
start's events late by the guess. So the first segment waits until one arrives no more than 200 ms ahead of its pace. A healthy
start pays one segment period for that, once. A restart pays little more than it would anyway, since it has to wait for the old
run to fall silent.
