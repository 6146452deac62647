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

## A match day by the manual

A model that had not seen the code installed the package, followed the README and the runbook, and looked at the frames and pages. The bands were as the manual says. These things were not:

- The watch page's menu offered "Figure:xg", and would have named a player from later line-ups by the supplier's id. Only an operator could read the line-ups, and only at an origin.
  Every node now gives them to members, by the route that gives the sponsors, and the origins' own route is gone.
- Line-ups, themes and crests had no command. `touchline looks` takes the same files as `preview`.
- The control room listed a match with a silent supplier as `live`, in green.
- In its ordinary wait of 10 s, `remove` advised stopping the edge, which would have lost its counts.
- The runbook's practice of a full network made video 16 to 28 s late, in five runs of five. With packets of 1,500 bytes it held. The send window took its own pacing of loopback's large packets for loss.
- When the origins' disk stalled for 25 s, two encoders in step lost two segments while they caught up.

[enrolment.md](enrolment.md#fifty-of-them) and [one-viewers-complaint.md](one-viewers-complaint.md#cmcd-from-the-player-module) have the rest. All of them are mended.

Variants of a catalogue, settings, line-ups, a theme and events, as other programs save them, were read or refused with the cause. The StatsBomb converter silently passed over an empty file of line-ups,
and ids that were saved as `3445.0`. It now refuses the first and reads the second.

The package of 59b23d5a then played the runbook's practice cluster three times, with a site and a region lost each time. Real Prometheus answered all 15 of the dashboard's queries, and its alerts for a silent supplier,
stalled video and refused publishing named their matches. In two of the runs, fifty edges joined in 5 and 8 s, and were gone again in about two minutes. A restore gave the same totals each time.
After those two restores, `touchline status` went on failing for over 40 s, while `up` had also started the fifty removed edges. The one that was watched to the end took under a minute. `up` waited a second for each of those, and writes `cluster.json` only when it has done. Now that it passes over removed edges, the same steps gave a good status after 8 s, in one run on a busy host.
