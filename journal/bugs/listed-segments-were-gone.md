# A playlist listed segments that got 410

**Found by** a model tester. With `since=0`, the first five listed segments were refused.

**Cause.** An edge holds seals for 10 s longer than it serves them, and the playlist listed all that it held.

**Fix.** The playlist and the segment route both go by `feed::retained_count`.

**Test.** `playlists.list_nothing_that_has_passed_retention_though_its_seal_is_held`. An older test had expected 390 s to be listed.
