# Some defaults of connections did not do what we thought

**Found by** a tester, a model, who read the code against the documents of OpenSSL, nghttp2, HAProxy and Linux.

| What was wrong | Cause | Fix |
|---|---|---|
| Chromium resumed only every other TLS connection. With nginx it resumed all. | A resumed connection got no ticket, to save a fifth of a handshake. But a browser uses each ticket once. | It gets one like any other, after its first request and once no handshakes wait. Standbys still get none. |
| The manual said that a wildcard certificate lets players resume at any edge. | That was tried only with `openssl s_client`. Chromium offers no ticket to another name. | The manual says so. |
| A request over HTTP/2 that crossed the edge's GOAWAY was dropped. | The one GOAWAY named the last request that had come. | A notice comes first, and the final GOAWAY a second later. |
| The packaged HAProxy offered only HTTP/1.1. | Before release 2.8, HAProxy offers HTTP/2 only if its `bind` line has `alpn`. | It has. |
| The queue of 65,535 connections held 4,096. | `listen` silently cuts it to `net.core.somaxconn`. | The package raises that limit. No overflow had been seen. |

**Tests.** `Https.ASessionResumesAtAnyServerThatHasTheSameSecret`, `http2.a_request_that_crosses_the_goodbye_is_answered` and `test_haproxy_does_the_same_over_http2`.
