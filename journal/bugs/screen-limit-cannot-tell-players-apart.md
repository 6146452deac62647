# Open: the screen limit cannot tell players apart

**Found by** the model that wrote the limit, and the model that tested rights.

**How it showed.** One player that goes on taking every segment three times is held. The last player of a crowd stays held if it tries another edge after each refusal.

**Cause.** Requests do not say which player made them.

**Why it is open.** [Counting cursors](screens-behind-a-copied-segment.md) ended the cases in which the requests differ from those of several screens. In these two they are the same requests, so no rule on them can hold the screens and spare the player.

For the same reason two screens are not held, since one player that hedges sends their requests, and nor are a few that fetch in bursts, as one that seeks does.

**Tests.** `screens.known_issue_*` are expected to fail.
