# One session that read nothing took gigabytes of an edge's memory

**Found by** the model that tested protocols.

**How it showed.** A session asked over HTTP/2 for its last five minutes, again and again, and opened no stream's window. The edge grew by 1.9 GiB in
25 s, while `touchline_http_buffered_bytes` said 0.3 MiB.

**Cause.** The limit counted only copied bytes, on the assumption that a cache holds every shared buffer anyway. An old segment soon leaves the cache,
and the next request fetches a new copy, so each stream kept one alive. HTTP/1.1 counted the same way.

**Fix.** The server's sweep takes a census of the shared buffers in unsent responses. One whose every reference is such a response is *pinned*,
and its holders share its size. While the total is over the limit, the connection that pins most is reset.

| Option | Why not |
|---|---|
| Count every shared buffer for each response | A burst of live HD would be 3 GB by that count, and is 1.5 MB. |
| Count each buffer once, and refuse the write that passes the limit | Once one client had filled the limit, live viewers' next segments would be the writes refused. |
| Hold back a connection's requests while it has megabytes unsent | A client opens more connections. |

**Cost.** One hash-table entry a second for each unsent piece. The limit can be passed by what an edge fetches in one second. The tester's script now grows the edge by 560 MiB, caches included, and it stays there.

The limit then [reset honest viewers](slow-rewinders-were-reset.md), so old video now waits before it is reached.

**Test.** `HttpLimits.ASharedBufferCountsOnceOnlyUnsentResponsesKeepItAlive`, and `http2_limits.streams_that_are_never_read_cannot_keep_buffers_without_bound`.
