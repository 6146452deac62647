# The packaged HAProxy moved players who were only waiting

**Found by** the models that tested viewing, crossings and full size.

**How it showed.** ffmpeg played every second DASH segment twice. With 6 s segments, HAProxy repeated 440 of 1,068 requests, and 60 players were counted as 112.

**Cause.** It took 1 s of silence, or 3 s for a blocking reload, for a lost edge. Edges hold such requests until the next segment.

**Fix.** The health check finds a silent edge, in 1.0 to 1.3 s, and ends its requests, which are then asked of another. Only a whole segment keeps a time-out, of 3 s. A drained edge's requests are ended in the same way.

**Test.** `test_haproxy_lets_an_edge_hold_a_playlist_until_the_next_segment`.
