# `stop()` sent the last receipts once, to a dead edge

**Found by** the clients tester, a model.

**How it showed.** The edge was stopped after the final whistle, while the viewer played out the buffer. The last two segments
were never counted.

**Cause.** `leave()` stopped the poster that tries every URL, and made one request to the current one. After the end there are no
reads, so nothing had moved the viewer.

**Fix.** `flush()` posts to two URLs, since a closing page gets no second try and a repeat never counts twice. `leave()` then goes
on through all of them for 15 s.

**Test.** "the last receipts reach the one URL that is left", in `tests/web/session.test.js`.
