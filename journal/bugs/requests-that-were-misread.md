# Some valid requests were misread, and some invalid ones served

Partly open.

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

**What is left.** A `GET` that must wait gets no answer if its client has shut down its sending side. Until it writes, a server
cannot tell that from a viewer who has left. To hold those requests would spend a burst's time and link on viewers who have failed over.

**Tests.** In `tests/http/http_server_test.cpp`, with the expected failure, `http_reader_test.cpp` and `tests/overlay/catalogue_test.cpp`.
