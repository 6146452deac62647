# A viewer changes language while the first picture loads

Open. **Found by** a tester of the origins' and tools' fixes, a model.

**How it shows.** The player module shows no picture, or starts 30 s behind live.

**Cause,** from reading. The module tells hls.js to load from a playhead that is still at 0. [A fix for later changes](new-commentary-began-at-the-live-edge.md) seems to have made it likelier: 5 of 6 viewers against 2 of 6.

It has no test yet.
