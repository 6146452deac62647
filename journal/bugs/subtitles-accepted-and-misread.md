# Subtitles were accepted, and then misread

**Found by** the testers of connectors and of earlier leads, both models.

| Input | Viewers got | Fix |
|---|---|---|
| IMSC with a region in pixels or cells, `rgb()`, `aqua`, or a style that names a later one | White upright text at the foot | Lengths and colours are read as numbers, and a style is worked out when it is first used. |
| IMSC with hidden words or ruby text | Those words, run into the rest | They are skipped. Ruby text, animation and other colours are listed in `status`. |
| Text in RTMP or FLV | An empty track, since such cues have no length | A cue lasts until the next, for 6 s at most. Its end is not known in time, so it is sent a segment at a time. |
| A drawing or `\h` in ASS | Its outline, as text | Drawings are dropped and listed. |
| WebVTT with `->`, or a cue that ends before it starts | Nothing, after a 201 | The first is refused, and the second is listed. |
| `Touchline-Subtitles` in lower case | Two languages in one track | A name that `EXT-X-MEDIA` lacks gets 400. |

**Cause.** Each reader knew one spelling, and passed over the rest in silence.

**Tests.** `subtitles.ttml_means_the_same…`, `subtitles.what_cues_cannot_hold…`, and the last three of `tests/encoder/test_subtitles.py`.
