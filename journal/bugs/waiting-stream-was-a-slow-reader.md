# Over HTTP/2, an answer that waited its turn was reset as a slow reader

**Found by** the model that tested protocols.

**How it showed.** A client that took 128 KB a second asked for four segments at once. The fourth was reset after 30 s, before its first byte.

**Cause.** Each stream earned time only by its own bytes, although the edge itself held it back.

**Fix.** Bytes that are framed earn time for every stream that has something to send and an open window. One whose window the client keeps shut earns none.

**Test.** `http2_limits.an_answer_that_waits_its_turn_is_no_slow_reader`.
