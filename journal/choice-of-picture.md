# A choice of picture

**Problem.** By default an opaque strip covered 168 of 1,080 lines for the whole match, and its cards used 66 of them. In frames of rendered football it hid the ball and the players on the near touchline.
A viewer who chose no stats had the strip all the same. [The earlier layout](on-air.md) had chosen to fill the width because black borders looked poor. That was the wrong guess: a border is a blemish, and a hidden ball is a fault.

## The cards

The play is now scaled to fit, by default. The base's size is unchanged, so stored matches and other people's encoders still work.

| At 1080p | Before | Now |
|---|---|---|
| Play that is hidden | 16% | None |
| A card's height | 66 | 96 |
| The radar | 364 x 61 | 139 x 90, as a pitch is |
| Slices in a key frame | 27 | 30 |

The cards could grow only into the 5% margin at the foot. Words now keep to the 3.5% action safe area there, and the panels and the radar reach lower. The last row stays black for the mark.
At 360p the radar is 46 x 30, which shows where the teams are and not who has the ball. The 48 black lines cannot go, since [x264's vectors reach into them](bands.md), and they cost a small rendition most: its play is 76% of the height.

## Getting a second base to the edge

An earlier trial showed that a second encoding with the same parameter sets decodes exactly under the composite's headers, so an edge can choose a base for each segment. The question was how it travels. Only the last of these was built.

| Option | For | Against |
|---|---|---|
| A further track of the ladder | It could be uploaded late, by itself | Manifests, rendition caps, reservations, ads, lending and the choice of a leader all go over the tracks, and each would have to pass it by. A seal either waits for it, or races it. Numbered segments have one track. |
| A second `trak` in the rendition's file | It is standard fMP4 | Everything takes a second `trak` for sound, or for a multiplex. |
| A blob that the segment only names | The seal never waits | The archive and backups would name bytes that may never come. |
| **A box inside the usual segment** | Staging, twins, takeovers, retiming and parts know nothing of it, and numbered segments work too | The two share an upload and its 8 MiB. An encoder that is late with one is late with both. |

The origin takes a whole segment apart, and stores each base as a blob. The feed sends only the usual one. An edge fetches the clean one through its relay when a viewer's request needs it, so nothing subscribes and nothing has to lapse.
The price is a round trip to the origins for those viewers, in each segment. After 400 ms they get the cards. Asking ahead, as held requests allow, would save that round trip, and is not built.

Parts stay as they came, since their hashes and offsets are what the feed ships. So a match in parts sends every base to every site.

The origin reads only the clean base's headers. Decoding it would add half to a verification that video waits for.

## What is shown

The seal has one bit, which says that the segment is a moment. It comes from the same figures as the banner, so the cards cannot come before their event. A package's turns need no bit, since the seal has the rotation.

A marked picture has the cards for everyone. Otherwise a pirate would choose `clean`.

In parts, an edge keeps to the base of the first part that it sent. One that takes a viewer over in mid-segment has to assume that the choice has not changed since that part.

## Results

| Trial | Result |
|---|---|
| `TOUCHLINE_SWITCHES=1000 pixels_tests --gtest_filter='*switching*'`, in ffmpeg at 180p | No sample differs |
| `TOUCHLINE_SWITCHES=340 node --test tests/web/pictures.test.js`, with a switch about every second | hls.js, Shaka and dash.js each played them with no error, skipped time or skipped number. Pauses were not counted. |
| The same with 100 switches, in three parts | The same |
| The same with 150, counting pauses; and encrypted, in Shaka and dash.js | The same, and no pause |
| A clean viewer who rewinds seven minutes, into the archive | Clean |
| `scenarios/cases/pictures.toml` with 60 viewers; then encrypted in four parts; encrypted with a break and rewinding; and from a CDN | No violation, and no fallback |
| Two encoders in step, whole and in parts, with the live one killed | A clean viewer's picture stayed clean and decoded, apart from an ad |
| `ingest` for 10 s of rendered 1080p50 football in four rungs, in processor seconds, twice | 29.0 and 31.1 with one base; 59.0 and 61.1 with two |
| `touchline up`, in cores, beside release 0.7.0 | 0.71 against 0.57. Its feed took 0.28 against 0.16. |

So a further base takes 3.0 cores, which is the goal's limit and more than the 2.5 that the trial had led us to expect. All of these ran on a busy host.
The built-in feed first took 0.37 cores. Taking the drawn pitch to be in BT.709, and scaling it bilinearly, saved the rest.
