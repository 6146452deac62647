# A lost site made Touchline's own players dial without need

Admission counts no handshake for a player that has a standby. When a site was lost, those players made thousands all the same. The browser module and `tools/player` both had these three faults.

| Fault | How it was found | Fix |
|---|---|---|
| A player whose own connection broke *after* the alarm dropped the hedge on its standby, and dialled the same fallback anew. | Late viewers' histories read "was sent a hedge at +232 ms, gave no answer at +272 ms". A killed edge takes up to 0.4 s to close 19,000 sockets, and the alarm comes at about 0.2 s. | A hedge that is under way decides how the request ends. If it fails or is told to stay, the player fails over as before. |
| Those whose *standbys* the lost site had held all opened new ones within 3.5 s. They are as many as its own viewers. | By reading | They wait 2 to 10 s, as displaced viewers already did. |
| After 30 s a failure was forgotten, so each player gave up a working standby to try the lost site. At a silent site it then had no alarm for 50 s. | By reading | A URL that has failed goes to the end of the player's list. |

For the last, we first meant to keep any standby that was open. The player would then have failed over to another edge than its standby's. Changing the list keeps the two in step.

Each has a test in `patience_test.cpp` and in `session.test.js`. [Another entry](../cheaper-handshakes.md#12000-viewers-an-edge) has what they gained.
