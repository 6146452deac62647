# A stats band differed between two edges

**Found by** a developer, a model, who was timing `scenarios/ad-break.toml` with new seeds on 32 idle cores.

**How it showed.** With `seed = 7100`, the rehearsal said that segment 32, for Hindi with one player's figures, had other bytes at two sites. Other findings were that a stats band differed from that of a viewer with the same choice,
or from the checker's own drawing, by up to 113 in luma. One of those came in segment 4, before any break or fault. No segment was late, and the totals that were read were exact.

| Build | Runs with such findings | Seeds |
|---|---|---|
| 0.6.0 | 2 of 3. Only their counts were kept. | 7100 and 7102, and not 7101 |
| e157d46f | 2 of 3 | 7100 |
| ea078ed5 | 4 of 6 | 7100, and not 7101 or 7102 |

**Cause.** Text that is drawn by several threads at once can come out differently, so there is a race in the painter or in Pango, Cairo or FreeType under it. Where it lies is not traced.
A small program drew 912 labels and figures, in every language and at widths of 320 and 640, in shuffled orders, and compared their pixels.

| Drawn by | Orders in which a band differed |
|---|---|
| One thread | 0 of 14 |
| Three threads | 12 of 14 |
| Three threads, one at a time under a lock | 0 of 10 |

The differences that were read were all in one Hindi label at a width of 320, where a line of it was lost or moved. That is too small to read in either form. The rehearsal's own bands were not looked at.
The first guess was that a thread's fonts depend on what it drew before, and the first row rules that out.

**Open.** A lock round the painter is the likely fix. It has been tried only in that program, since a slow logo would then hold up every band, and its cost has not been measured. There is no expected failure.
