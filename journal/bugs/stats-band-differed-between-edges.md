# A stats band differed between two edges

**Found by** a developer, a model, who was timing `scenarios/ad-break.toml` with new seeds on 32 idle cores.

**How it showed.** With `seed = 7100`, the rehearsal said that segment 32, for Hindi with one player's figures, had other bytes at two sites. Other findings were that a stats band differed from that of a viewer with the same choice,
or from the checker's own drawing, by up to 113 in luma. One of those came in segment 4, before any break or fault. No segment was late, and the totals that were read were exact.

| Build | Runs with such findings | Seeds |
|---|---|---|
| 0.6.0 | 2 of 3. Only their counts were kept. | 7100 and 7102, and not 7101 |
| e157d46f | 2 of 3 | 7100 |
| ea078ed5 | 4 of 6 | 7100, and not 7101 or 7102 |

**Cause.** It is not traced, and nobody has looked at the two pictures. So it is not known whether a figure is wrong, or only its shapes. The checker draws with the same code, and may be the one that is off in its own comparison, but not where two sites differ.
The band cache's key holds all of a band's content. A guess is that the fonts which Pango falls back on for Devanagari depend on what that thread drew before.

**Open.** No fix has been tried, and there is no expected failure.
