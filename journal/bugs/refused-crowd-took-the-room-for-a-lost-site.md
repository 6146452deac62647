# A refused crowd took the room for a lost site

## The problem

With about 1,000 viewers of 1080p for each core and one site of three killed, [video was late in three runs of three](../known-capacity.md#the-goals-played-in-turn). That host lacked AVX-512, and no logs were kept.
The first sound run on a Zen 5 host had none late. Raising the video from 6 to 10 Mbit/s made that host as slow for each viewer, and gave 1,349 late segments.

Each edge then logged its limits, and the time of each class of its work, every 2 s. Before the kill, 1,937 viewers were in and the rest were being refused.
**Seven seconds after it, 2,812 were in, on two edges.** Nothing was late until then.

## The cause

An edge never reports a limit below its audience, since nobody is turned out. After a loss that audience includes the displaced viewers.
Joins were allowed up to the limit *plus* the displaced, so that those would not count. The sum was therefore always above the audience, and joins went on until the loop was 85% full.
A faster host had refused few, so it had no crowd waiting.

Joins now stop at the limit that the arithmetic gives plus the displaced, and never fill over 70% of the loop.

## Three more causes

With that mended, the same run still had 493 late segments.

- **One edge sent its displaced viewers into the other's slack.** Its link's estimate had fallen, and the other ended with 1,400 viewers against 960.
  Displaced viewers may still stay in half of the slack, but none is sent there.
- **A displaced viewer's sound needs a handshake too.** Only the video has a standby. Admission kept time for 0.3 handshakes a viewer, where 1.3 were needed.
- **Requests for sound were read as long polls are,** after the burst's writes. By reading, one that waited 800 ms was hedged on a new connection, and one edge did take 500 to 900 connections in each 2 s.
  They are now read promptly unless they name a `wait`. Nor are handshakes paused at the start of a long burst of writes.

## What was tried and put back

**A larger share of a burst for handshakes.** They get 5% of a busy loop, so a displaced stock player can give up twice within one HD burst, which made 10 segments late.
We expected 30% for the first 2 s of a backlog to mend that (commit d2e31611). It stretched the burst past the 1.4 s at which players hedge, and their hedges brought more handshakes.

**Never pausing handshakes once the delay is over 350 ms,** whatever makes it so. Where compositing did, joins ran into the plain segments that ended the burst.
The simulated surge in `starvation_test.cpp` was late on 7 seeds of 16, and on none with the pause. Its usual two seeds had passed at first.

## Results

Each line is one run on 12 cores of a Zen 5 VM. Its other cores were compiling, so a viewer's cost varied by a fifth from one minute to the next. The runs were not played in turn.
The first group played 70 s, with one core for each edge. The second played 33 s, with five cores for the edges and origins together. All offered 3,000 viewers.

| Build | Mbit/s | In before the kill | Refusals | Late |
|---|---|---|---|---|
| Before | 6 | 2,847 | 1,064 | 0 |
| Before | 10 | 1,937 | 6,248 | 1,349 |
| The crowd kept out, and [costs timed anew](joins-made-viewers-look-dear.md) | 6 | 3,000 | 2 | 10 |
| The same | 10 | 2,188 | 6,695 | 493 |
| With 30% for handshakes | 10 | 2,129 | 7,572 | 1,122 |
| With that, and nobody sent into the slack | 6 | About 3,000 | 246 | 1,262 |
| The same | 10 | About 2,110 | 8,463 | 1,970 |

The second group has all the changes that were kept. It varies how much of the loop a lost site's viewers and their handshakes may fill as they arrive.

| Fill; handshakes' share | Mbit/s | In before the kill | Refusals | Late |
|---|---|---|---|---|
| 85%; 5% | 6 | 2,492 | 954 | 0 |
| | 10 | 1,652 | Over 4,300 | 0 |
| 85%; 15% | 6 | 2,564 | 1,019 | 0 |
| | 10 | 1,762 | Over 4,200 | 0, with waits of 1.9 s against 1.0 |
| 100%; 5% | 6 | 3,000 | 0 | 0 |
| | 8 | Not noted | 3,225 | 0 |
| | 10 | 2,146 | 3,342 | 5 |
| **90%; 5%** | 6 | 2,856 | 313 | 0 |
| | 10 | 1,984 | 3,685 | 0 |
| | 10 | 2,250 | 2,940 | 55 |

We chose 90%, the share beyond which a loop is already taken not to be catching up. These runs are too few to tell it from its neighbours.

## Still open

- In the run with 5 late, a viewer's cost rose by a tenth after the edges had filled. An edge at its limit that loses a site has little slack left for that. The run with 55 logged no costs.
- With no stated rate, one slow burst halves the link's estimate, and the limit recovers by a tenth in each 2 s. That caused many of the refusals at 6 Mbit/s.
