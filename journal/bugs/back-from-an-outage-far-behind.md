# A viewer who was back after five minutes offline skipped, and was still 270 s behind

**Found by** a viewers tester, a model: 4 of 8 viewers.

**Cause.** The module listed the last 270 s, and left the jump to the live edge to hls.js. That loads from the oldest segment, and jumps at the next
playlist. If it first skipped the hole in its buffer, the playhead was within the playlist again, and no jump came.

**Fix.** When a live playlist no longer joins on to the last, the session lists only its newest three segments. Either way of hls.js then ends at the live edge.

**Test.** "after an outage that edges cannot make up for…", in `tests/web/session.test.js`.
