# The module froze after a pause in the oldest video

**Found by** the model that tested viewing.

**How it showed.** A viewer went back to the start, paused for 24 s, and then had a still picture with no error.

**Cause.** Edges list nothing in the window's oldest minute. The playlist jumped, and the session and hls.js then waited for each other.

**Fix.** A playlist with `until` lists all that is still served. When the next segment really has left the window, the session throws a `Gap`, and the player seeks past it.

**Test.** `tests/web/seeking.test.js`.
