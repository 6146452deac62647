# A long playlist gained 30 segments at its head when the match ended

**Found by** the tester of viewing, a model. Its media sequence went from 56 to 26.

**Cause.** A long list leaves out the window's oldest minute, so that a player has time to fetch its start. That margin ended with the match.

**Fix.** The margin goes by the URL. A replay's master asks for its playlists with `until`, which has none, and any other URL keeps it. In DASH, only a first request after the end has none.

**Test.** `listings.Windows`.
