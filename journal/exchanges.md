# An exchange is not its connection, and a body can be streamed

**The problem.** `server_connection` parsed, framed, counted deliveries and enforced expiry, and was itself what a handler answered. A response had to be whole.
"Delivered" meant that the socket was empty, a connection had one expiry, and the send window credited a response with whatever its socket had acknowledged since.
None of that holds for a segment that is sent as its parts are made, or for HTTP/2. Two wrong answers [came of it already](bugs/stale-choices-crossed-a-full-link.md).

## The design

| Class | Owns |
|---|---|
| `exchange` | One request and its response: the body's source, where each piece ends, its expiry and its report of delivery |
| `transport` | Framing, the order of bytes, the send window and the write threads. `server_connection` is the one for HTTP/1.1. |
| `body_source` | Making the bytes. It has `proceed` and `stop`, as h2o's generator does. |
| `io::stream` | Turning a place in what was written into a place on the wire. Under TLS that is known only once the bytes are encrypted. |

- **The server pulls,** once the socket has taken the last piece, and in a turn of the loop of its own. So a slow client holds one piece, and a fast one cannot keep the loop.
- **A whole response is one piece with no source.** It takes the same path, and allocates nothing more.
- **Expiry and delivery belong to a piece.** A later part can show newer choices than an earlier one, and only the server knows which have arrived.
- **A source writes through a handle with a serial number.** With a bare reference, a late write could reach another viewer.
- **A body that breaks off ends in a reset.** In HTTP/1.0 an orderly close would call it whole.
- **Being lent to a write thread is a flag, and no longer a phase,** so any write can leave the loop. An abort meanwhile waits for the stream to come back.
- **An exchange outlives its turn,** until its bytes are acknowledged. The kernel is asked when the next request is read, which is outside the burst and finds the socket in the cache.
  That is one more `ioctl` a segment, in place of two look-ups of the lease by the sweep. Taking the next request itself for proof is free, but wrong for a client that pipelines.

[HTTP/2](http2.md) has since become the second transport.

`Date` is formatted by the sweep, once a second, and costs a response 37 bytes. It is cluster time, since an edge's own clock may be wrong by any amount.

## What it costs

Instructions for each response of 3.5 KB, by callgrind, on a real edge that one client asks 5,000 times. They leave out the kernel, and include what else had changed in the edge since 0.5.0.

| | 0.5.0 | The split, with `Date` | And the head grown once a line |
|---|---|---|---|
| Sending (`segment_sender::send`) | 9,307 | 9,488 | 8,710 |
| The same under TLS | 19,758 | 19,951 | 19,208 |
| Of which the head | 1,795 | 1,921 | 1,085 |
| Reading and routing the request, without TLS | 10,257 | 10,969 | 10,993 |

The first form of the last change used `std::ranges::copy`, and made the head cost 2,468. `string_view::copy` gave the figure above.

`bench/viewer_cost.py --viewers 6000` ran four times each, in turn, on 32 vCPUs of an AMD EPYC, with HTTP on one half and HTTPS on the other. "Before" is 0baa83d, and "after" is that
with the split, the new expiry and the change to the head. Figures are µs a viewer, as the median and the range.

| | Before | After |
|---|---|---|
| HTTP, burst | 30.5 (28.3 to 31.8) | 30.0 (28.2 to 30.8) |
| HTTP, CPU in a period | 57.0 (55.1 to 59.1) | 58.4 (54.9 to 61.5) |
| HTTPS, burst | 33.6 (32.5 to 35.7) | 35.0 (32.7 to 36.5) |
| HTTPS, CPU in a period | 64.2 (62.2 to 66.3) | 65.3 (62.4 to 69.9) |

Each median is within the old range, so a loss of 2% can be neither shown nor ruled out. Memory grew by about 0.5 KB a viewer.

In an earlier run of that benchmark, all four trials over HTTPS failed: two lost an edge, and two had 930 violations. It lacked the fix for
[a call of `abort()` that the split had left to the C library](bugs/client-that-left-before-its-handshake.md).
