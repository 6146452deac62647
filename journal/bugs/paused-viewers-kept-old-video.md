# Paused viewers kept video that was out of date, and changes were slow to show

A paused player goes on buffering, for up to five minutes. Only a change of preferences made it look at that buffer again.

| How it showed | Cause | Fix |
|---|---|---|
| A change took 3.1 to 5.0 s to reach the screen, and 15 of 24 took over 4 s. | The module kept 3 s of buffer, and the rest of that segment came on top. | It keeps 1.5 s, and nothing while paused. In Chromium 24 changes then took 1.6 to 3.5 s, with no stall. The price is that a failover of over 1.5 s stalls the picture if it falls within a change. |
| After a blackout was lifted, the notice stayed, and playing gave 37 s of black. | The slates stayed in the buffer, and the notice lasts until the last has played. | The first real segment makes a viewer who is paused or behind start again. The button for live also shows during a blackout. |
| After a pause of over five minutes, the old sponsor showed and was billed. | With no archive the buffer could not be fetched again, so it was played. | The viewer goes to the live edge. After a change of language or stats alone, they keep their place. |
| A withdrawn sponsor showed, and was billed, after a pause. | A withdrawal is in the seal, so older segments show that sponsor however often they are fetched. Our first idea, to fetch them again, could not work. | The player skips to the first segment with the stand-in. |
| Muted play paused when it was scrolled out of view, and stayed behind. | Chromium does that to video that only `autoplay` has started. | The module calls `play()`. |

A withdrawal is still missed for a sponsor in a package, when no stand-in is left, and while the buffer is too full to take a segment from after it.
