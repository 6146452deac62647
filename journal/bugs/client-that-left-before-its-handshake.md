# A client that left before its TLS handshake killed the node

**Found by** `encoder.test_parts.Faults`, which freezes an origin during an upload. No release had it.

**How it showed.** The origin died as it woke, with nothing in its log. A backtrace showed SIGABRT from `server_connection::on_ready`.

**Cause.** When the exchange was split from the connection, the member `abort()` became `reset()`. One call was missed, and still compiled, as the C library's `abort()`.

**Fix.** It calls `reset()`. No other unqualified call of that name lacks a member to go to.

**Test.** `Https.AClientThatLeavesBeforeItsHandshakeCostsOnlyItsConnection`.
