# A viewer over 270 s behind never gets the commentary of a new language

Open. **Found by** a viewers tester, a model.

**How it shows.** After a pause of 280 s the overlay changes language within 20 s. The commentary does not, until the viewer goes live.

**Cause.** The module changes commentary only when the playhead is within the playlist, which lists 270 s. The playlist moves on as fast
as the viewer does.

**Options.** Changing anyway freezes the picture: hls.js empties the sound from the playhead on, and edges no longer have what would replace it.
Seeking to the first listed segment skips segments. hls.js has no way to change track from a later position.

**Test.** "known issue: keeps the old commentary if it is further behind than is listed", in `tests/web/player_buffer.test.js`.
