# An edge that lacked some fonts passed its check, and drew other pixels

**Found by** the model that added [the check](edge-that-could-not-draw-was-healthy.md), by reading.

**How it showed.** With Inter hidden from Fontconfig, or a theme's font missing, the trial band passed. That edge's bands differed from the others', and a script that only a missing font has would have been boxes.

**Cause.** The trial asked only whether some font had the Latin letters.

**Fix.** The trial is drawn in a family from each of the three packages of fonts, and in the font of each open match's theme. It runs again when a theme's font changes. An edge that fails is impaired, and its status names the font.

Failing on any character that an edge cannot draw was rejected. A supplier's name for a player could then impair every edge at once.

**Tests.** `painter_check.*`.
