# A stats band differed between two edges

**Found by** a developer, a model, who was timing `scenarios/ad-break.toml` with new seeds on 32 idle cores.

**How it showed.** With `seed = 7100`, the rehearsal said that segment 32, for Hindi with one player's figures, had other bytes at two sites. Other findings were that a stats band differed from that of a viewer with the same choice,
or from the checker's own drawing, by up to 113 in luma. One of those came in segment 4, before any break or fault. No segment was late, and the totals that were read were exact.

| Build | Runs with such findings | Seeds |
|---|---|---|
| 0.6.0 | 2 of 3. Only their counts were kept. | 7100 and 7102, and not 7101 |
| e157d46f | 2 of 3 | 7100 |
| ea078ed5 | 4 of 6 | 7100, and not 7101 or 7102 |

**Narrowing it down.** A small program drew 912 labels and figures, in every language and at widths of 320 and 640, in shuffled orders, and compared their pixels.

| Drawn by | Orders in which a band differed |
|---|---|
| One thread | 0 of 14 |
| Three threads | 12 of 14 |
| Three threads, one at a time under a lock | 0 of 10 |

The first guess was that a thread's fonts depend on what it drew before, and the first row rules that out. The painter also meets all that Pango and Cairo ask of threads.

**Cause.** Pango 1.50.12 guards against recursion with one flag for the whole process, `in_get_metrics` in `pangocairo-font.c`. A thread that measures a font while another has the flag set gets an approximate character width of 0, and
keeps it for as long as it has that font. `pango-layout.c` takes its margin for line breaks from that width. A tester, a model, found this by reading Pango, and proved it: of 1,824 wrapped bands, 6 differed in each of 4 runs, and none did once the flag was thread-local.
They were Arabic and Persian, at widths up to 1,920.

**Fix.** One mutex is held while Pango lays text out, which is when it measures fonts. Every read of a layout goes through the one function that takes it.

| Option | Verdict |
|---|---|
| A patched Pango | Debian's would no longer do. |
| A lock round the whole painter | A slow logo would hold up every band. |
| A lock round measuring and drawing text | It works, but glyphs are then rasterised one thread at a time too. |
| Measuring each font once under a lock, in advance | Pango picks fallback fonts as it lays out, so we do not know them in advance. |
| **A lock round layout only** | Chosen. Rasterising, logos and encoding stay parallel. |

**Test.** `painter.draws_the_same_text_on_several_threads_as_on_one` failed in 5 runs of 5 without the lock.
