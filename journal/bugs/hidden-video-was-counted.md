# The module counted a video that was not displayed

**Found by** the clients tester, a model.

**How it showed.** An app hid its player with `display: none` while the sound went on. All 8 segments were billed.

**Cause.** The module looked only at `document.hidden`.

**Fix.** The element must also be in view, by an `IntersectionObserver`, or in picture-in-picture. No test has played in
picture-in-picture.

**Test.** "counts nothing while the picture is not displayed", in `tests/web/player_buffer.test.js`.
