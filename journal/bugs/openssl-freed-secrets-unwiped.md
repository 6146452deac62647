# OpenSSL freed a connection's secrets without wiping them

**Found by** a model's [review against RFC 8446](../tls-records.md#the-review-against-rfc-8446), which left it as a question.

**How it showed.** Twenty clients logged their secrets, made one request each and closed. Two seconds later the edge's memory still held the traffic secrets of ten. With the fix it held none. Each was one run.

**Cause.** We wiped our own copies. OpenSSL frees its object for a connection, which holds the traffic secrets, as it is.

**Fix.** The program gives OpenSSL an allocator that wipes each block before it is freed or moved. That covers every secret and buffer of the library, in any of its versions. It does not cover the stack. OpenSSL takes an allocator only before its first allocation, so the program warns if a preloaded library has come first.

**Cost.** Each freed block is written once more. We did not time that.

**Test.** `OpensslMemory.WhatIsFreedOrMovedLeavesNoSecretBehind`.
