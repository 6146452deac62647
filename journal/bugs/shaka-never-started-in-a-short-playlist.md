# Shaka never started in a short playlist of parts

**Found by** the tester of clients and connectors, a model. 0.6.0 has it too.

**How it showed.** Shaka 5.3 failed for good, with a request for `/undefined`, if it was opened in a low-latency match's first 7 s, or with `start` two segments from live.

**Cause.** Where the master playlist says nothing of captions, Shaka looks for them in three segments. In a short playlist one of those is the open segment, which has parts and no URL.

**Fix.** The manual's code turns that search off. Nothing is lost by it, since the master playlist names the captions that the video has.

`CLOSED-CAPTIONS=NONE` was considered and not built. A player reads the master playlist once, so a viewer who joined during a clip with no captions would be told that the match has none.
That would trade Shaka's fault for one in other players. So Shaka as it comes still has it.

**Test.** "With the manual's code, Shaka starts in a short playlist of parts", in `tests/web/stock_faults.test.js`, which has the expected failure too.
