# An edge of several loops could crash as it stopped

**Seen.** In one of some twenty starts of a benchmark, an edge of six loops over HTTPS ended with no word in its log, just as it restarted itself to join the cluster's store.
Every test with three loops had passed, and so did 360 stops of an edge that had no connections. With TLS connections open, eight stops of eight ended in a segmentation fault.

**Cause.** Each viewer loop's thread had its own OpenSSL library context, as compositing threads do, so that hashing would share no counts. But OpenSSL keeps the numbers of a session's attachments (`ex_data`), and the functions that free them, in that context too.
The project takes each number once, in a static variable, on whichever thread needs it first. So two kinds of attachment could get one number, and a session was freed by the functions of whichever thread freed it.
The control loop's thread frees the servers' sessions when an edge stops, and took a viewer's attachment for a mesh link's key.

**Fix.** Viewer loops use the process's one context. TLS had always named that one for its algorithms, so handshakes lose nothing. `tests/io/loop_threads_test.cpp` has the test.

The lean server in `bench/` has a context for each worker too. Its sessions never leave their threads, and it has no mesh.
