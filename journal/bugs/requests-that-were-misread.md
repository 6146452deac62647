# Some valid requests were misread, and some invalid ones served

**Found by** earlier trials of the pages and players, and a reading of the parser, all by models.

| How it showed | Cause | Fix |
|---|---|---|
| A request with an absolute URL got 404. | The whole target was taken for the path. | The reader drops the scheme and host. |
| HTTP/1.1 with no `Host`, or two, got 200. | Nothing reads that header. | 400, as RFC 9112 demands. |
| An HTTP/1.0 client was sent `100 Continue`. | The version was not checked. | It is. |
| A catalogue that was not JSON was not told where. | Only events had that message. | Catalogues and sponsors share it. |
| Beast's assertions were all off, to hide one. | It asserts that five bytes of an empty chunked body have come. | It is not given fewer. Any other assertion now refuses that one message, and is logged. |

**Wrong guess.** That every chunked body could wait for its first five bytes. Two tests then showed that a bad or oversized
first chunk was no longer refused at once.

**A `GET` that must wait** got no answer if its client had shut down its sending side. Until it writes, a server cannot tell that from a viewer
who has left. So it now writes the response's first byte, which is always `H`. A client that has left answers with a reset, and its request is dropped
one round trip later than before. Over TLS, an end with no `close_notify` still counts as leaving. To hold every such request would spend a burst's
time and link on viewers who have failed over, and a `100 Continue` as the probe may not be sent to HTTP/1.0. We did not measure the cost under overload.

**Tests.** In `tests/http/http_server_test.cpp`, `http_reader_test.cpp` and `tests/overlay/catalogue_test.cpp`.
