# A picture that could go on air

**Problem.** A model that tried the product as a streaming service would not have aired it. The play filled 71% of the screen at 1080p and 57% at 360p, between black borders. Text touched
the screen's edges, names were frozen an hour before the line-ups came, "Matheus Cunha" was cut to "Matheus Cu…", and a supplier's raw id was shown.

## The layout

The 48 black lines between the play and the bands cannot go: [x264's vectors reach into them](bands.md). The safe area takes another 5% of the height. That leaves 44 of the 80 lines of bands at 720p.

| Option | Play at 1080p; 360p | Outcome |
|---|---|---|
| Taller bands, to keep two lines of text | 81%; 71% | The base gets a new size. Every edge, origin and encoder would have to know two sizes, and an older encoder's video would still have unsafe text. Not built. |
| The layout as a key of the catalogue | | An older `touchline ingest` refuses a catalogue with a key that it does not know. Not built. |
| **The same base, and one line of text** | **84%; 76%** | Chosen. Only the encoder's filter differs, so any stored match or encoder works, and the choice is `touchline ingest --layout`. |

The black lines above and the margin below now frame a strip of cards. A label and its figures stand side by side where they were stacked, so languages still share their figures.
A 1080p key frame has 27 slices, where it had 28, and two are encrypted as before.

`make bench-pixels` gave 26 to 41 ms a segment on one machine in three runs on a busy host, against the 54 ms recorded for release 0.3.0. The two were not run in turn.

**What it costs.** A banner takes the stats layer's place for its turn. The period's name and the last event show only in breaks, or with no layer. The radar is 40 lines high at 720p,
where it was 70. A sponsor's text of over about 60 letters is smaller than it was.

## Looks

Looks ride in the seal, [as sponsors do](sponsors-in-seals.md), so a rewound segment shows its own time's names. A match that never changes them pays nothing, and two squads add about 1.3 kB to a seal.
The catalogue keeps the names that it was created with. They are what a seal without looks shows, and what a repeated creation is compared with.

A font is named and not uploaded, so that edges parse no font file from a request. The price is that an edge without the font draws other pixels than one with it.

The score's band is drawn again at each step of the clock, crests included. So the painter keeps each image once it has been scaled. Plain segments show no crests, and so never wait to draw one.
