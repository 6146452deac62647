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

## Never ahead, and not behind for good

The table above still has own times ahead, by up to 94 ms, and 319 ms was seen after a slow start. The anchor is an upper bound, so
with no delay stated it is always ahead, by the quickest segment's encoding and upload. The hold also let a backlog through that
shrank by under 200 ms a segment, or that outlasted the 15 s.

| Change | Why this figure |
|---|---|
| 350 ms is assumed if nothing states a delay | It covers what was seen, and keeps own times within 500 ms of the picture. |
| While segments still gain over 200 ms, own times are 10 s earlier | The backlog that remains is unknown, and late events break no promise. |
| The anchor rises with `Touchline-Captured` | The earlier of the two figures counted, so an ingest that knew of a gap was overruled for good. |
| One step of over 3.5 s, steady for four segments, is a gap | A proxy that tries three origins adds up to 3 s, steadily. A longer queue builds up or drains, and is still reported as lag. |

I also tried holding the start until a segment gains under 80 ms, and under 125. A clock that runs 5% fast was then held too, and its first
segment was dated 330 ms early. The origin cannot tell such a clock from a backlog that drains as slowly, so the bound stays at 200 ms, and a
slower drain is ahead by whatever of it the 350 ms do not cover.

The rule for gaps is a judgement. A delay line of over 3.5 s that is switched into the path with unbroken timestamps looks just the same, and
would put own times ahead by its length. An operator who does that must state the delay.

## A stall taken for a backlog

`encoder.faults` once had an own time 2,260 ms behind its picture, on a busy host. A backlog was told by three segments that each gained
200 ms on the one before, the last of them at the anchor. The segments after a stall do just that, if the last happens to be the quickest yet
by a millisecond. It was then dated 10 s early, which the timeline raises to 1 ms after the segment before. Transit times of 100, 2,100, 1,100
and 90 ms reproduce it, with an error of 1,999 ms. A segment now has to gain on all that the run remembers. That run's transit times were not kept,
so the size of the error is the evidence that this was its cause.

The rules for drift and for gaps have since gone, because each put goals early behind a real queue: see
[the bug](bugs/changing-delay-moved-own-times-later.md).

`touchline ingest` dates frames itself: see [ingest-command.md](ingest-command.md#own-times).
