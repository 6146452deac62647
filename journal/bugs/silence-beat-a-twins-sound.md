# A twin's silence beat the other's sound

**How it showed.** Two real `ingest`s read one feed through a relay, which dropped one commentary's packets from each in turn. Holes of 1.2 s and 5 s cost nothing, because an encoder waits 0.75 s for
late sound, and its [twin](../twins.md) takes over meanwhile. A hole of 0.5 s reached viewers as 0.49 s of silence.

**Cause.** Only pictures were marked as [filler](filler-beat-a-real-copy.md), and the origins compared only the leading track of each copy.

| Option | Why not, or why |
|---|---|
| Mark silence with `slat` too | A source can lack a commentary for a whole match. Every part would then wait for the twin, and in a multiplex a still picture could not be told from that silence. |
| Mark only the first seconds of a silence | The silent twin could then take over again, and stay. |
| **A brand of its own, once for each silent track** | Chosen. A real picture counts first, and then fewer silent tracks. Sound is waited for only from a twin whose latest segment had more of it. |

**A wrong guess.** The first version looked for a copy's sound in its ladder. An encoder that has never been live has no ladder, so its silence was not counted, and it took over when both lacked the commentary.

**Result.** With the same three holes, viewers got no silence, in whole segments and in parts. Each was run once.

A seal still took all its tracks from one encoder, so [one's picture came with its silence](twins-picture-came-with-its-silence.md) if the other lacked the picture.

**Tests.** `Twins.GiveTheSoundThatEitherHas`, `Twins.DoNotKeepWaitingForACommentaryThatBothLackAndStillPreferAPicture`, and two of `TwinsInParts`.
