# An end of TCP passed for the end of a TLS response, and the first secrets outlived a key update

**Found by** a model's [review against RFC 8446](../tls-records.md#the-review-against-rfc-8446).

**How it showed.** A response with no stated length was accepted, though the connection ended with no `close_notify`. And OpenSSL's
object, which holds the first traffic secrets, was kept until a ticket had passed, even after a key update.

**Fix.** Such a response is whole only after `close_notify`. Other messages state their length, so a cut already showed. The object is
freed at the first key update in either direction, so that connection gets no ticket.

We wipe our copies of the secrets, and [OpenSSL's too](openssl-freed-secrets-unwiped.md).

**Tests.** `HttpsEnds`, in `tests/http/https_records_test.cpp`.
