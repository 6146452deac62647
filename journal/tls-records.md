# Sealing TLS records directly

## The problem

We had concluded that little speed was left to gain. That was so for our own code over plain HTTP, but viewers use HTTPS.
On cd23e78, with 9,000 viewers an edge, OpenSSL took 5.5 of a viewer's 24 µs in the burst and 12 of its 56 over the period,
and most of the edge's 396 MiB. OpenSSL 3.0 also leaves the wide AES instructions unused, which held 1 MB segments to 9.3 Gbit/s a core.

## Libraries

In memory, on a Zen 5 VM, at the server, with a P-256 certificate, X25519 and AES-128-GCM. *Bare* is the cipher alone.

| | From | Handshake, µs | Idle connection, KB | `SSL_write` of 4 KB, cold, µs | Bare, 4 KB, µs | Bare, Gbit/s |
|---|---|---|---|---|---|---|
| OpenSSL 3.0 | Debian | 145 | 13 | 2.8 | 1.3 | 40 |
| OpenSSL 3.5 | conda-forge | 145 | 21 | 1.8 | 0.5 | 158 |
| **Intel IPsec 1.3** | Debian, x86-64 only | None | | | **0.4** | **172** |
| Android 13's BoringSSL | Debian | 131 | 3 | 1.6 | 1.1 | 41 |
| wolfSSL 5.5 | Debian | | | | 29 | 2 |
| BoringSSL, August 2026 | Source only | 82 | 4 | 1.0 | 0.4 | 157 |
| AWS-LC 5.5 | Source only | 61 | 5 | 1.1 | 0.5 | 160 |

A current BoringSSL or AWS-LC would come close with no record layer of ours, and halve a handshake too. Debian 12 has neither, so
security updates would become our job. When it has one, prefer it and delete this code. OpenSSL 3.5 took only 5% off the burst,
and it makes the transform 38% cheaper, which is not allowed.

Trial patches took 30% off the burst with the IPsec library, and 21% with OpenSSL 3.0's own cipher. So OpenSSL does the handshake,
and the IPsec library the cipher. Framing, nonces, alerts and key updates are ours. [roofline.md](roofline.md) has what that gave.

## Choices

| Question | Choice | The other way |
|---|---|---|
| When to take over | The moment the handshake ends. Both sequence numbers are then 0. | The trial waited until the ticket had passed, and counted OpenSSL's records through a callback. It then has to know that OpenSSL holds no part of a record, and `SSL_has_pending` does not count a header that it has already read. A key update before that point would also be missed. |
| Bytes after the peer's Finished | We read ahead, and give OpenSSL only what it asks for. | Reading the socket record by record costs two system calls each. |
| The server's ticket, which follows the first request | OpenSSL makes the message, and we seal it. OpenSSL's own record goes to a null BIO, so no nonce reaches the wire twice. | Sending it at once breaks ffmpeg's uploads. |
| The client's ticket | We open it, and seal it again as the first record, which OpenSSL still expects. Later ones are ignored. | Parsing it would mean building an `SSL_SESSION` ourselves. |
| Expanded keys | Made on the stack for each write, in about 0.2 µs, and wiped. A connection holds about 100 bytes for each direction. | Keeping them is 2 KB a connection, all of it cold in the burst. A cache for each thread keeps a closed connection's key. |
| AES-256 | Taken over too. curl, Python and Node.js ask for it first. | The trial had AES-128 only. |
| A request to update our key | Answered once, in front of our next data. | Answering at once lets a peer that does not read fill our queue. |
| Floods of empty records | No limit of their own. A turn reads a bounded number of bytes, and the connection's deadlines still run. | |
| Floods of key updates | More than 32 handshake messages in one read end the connection, [on OpenSSL's records too](#the-review-against-rfc-8446). | BoringSSL's limit of 32 in a row is reset by one byte of data. |
| The limit on records | A new key after 2^24 records of any size. RFC 8446 allows 2^24.5. | |
| What stays with OpenSSL | TLS 1.2, ChaCha20, peers that ask for short records, and processors other than x86-64 with AES-NI | |

## How it is checked

- `tests/io/tls_records_test.cpp`: against OpenSSL in both directions and at sizes round every block and record boundary, every cut of the
  input, every flipped bit of a record, and each refusal with its alert.
- `tests/http/https_records_test.cpp`: OpenSSL's and GnuTLS's clients against the server, with key updates, padding, requests joined to the
  Finished, and write threads. The browser tests play Chromium over HTTPS. Our client meets Go's TLS in etcd, and nginx in the benchmark.
- `tests/fuzz/tls_fuzz.cpp` gives the same records to OpenSSL's record layer and to ours, and wants the same data and verdict.

The fuzzer found two differences, and in both we kept the RFC's reading. OpenSSL 3.0 accepts a record whose padding takes it over 2^14 + 1 bytes.
And it heeds an alert's level, which TLS 1.3 says can be ignored. With those two left out, 51,000 inputs under ASan and UBSan found nothing more.

## The review against RFC 8446

Someone who had not written the code read it against sections 4.6, 5, 6 and 7.1 to 7.3 and appendix D.4. Nonces at the handover and
around the ticket, key updates, the limits on length and on records, padding, split and interleaved messages, change_cipher_spec,
alerts, the tag's comparison, wiping and write threads showed no fault.

**Floods of handshake messages held the loop.** A KeyUpdate has 27 bytes and costs 8 to 11 µs, so bounding a turn by bytes was not enough.
OpenSSL's records were worse, on cd23e78 too as far as the code shows, since `SSL_read` goes on for as long as the socket has such messages. Any client
could choose them, by asking for ChaCha20. These are single runs on loopback on a busy host, in CPU time of the loop's thread:

| One client sends | Records | Before |
|---|---|---|
| 30,000 key updates, 810 KB | Ours | 240 to 340 ms, in turns of 15 to 21 ms |
| The same | OpenSSL's | 490 ms, with 175 ms in one turn |
| 20,000 requests to renegotiate TLS 1.2, 660 KB | OpenSSL's | 39 ms at once. It is now 0.6 ms. |

Each now ends the connection at the 33rd message. A client that spreads its updates out is served, and costs about what handshakes would.

**Other processors.** The library's SSE, AVX, AVX2 and both AVX-512 codes each agreed with OpenSSL on 40,000 messages, cut at random and placed against
unmapped pages. Under QEMU, HTTPS works as a Core 2 and a Nehalem, which have no AES-NI and stay with OpenSSL, and as a Westmere and a Haswell.

**Left as it is.**

- OpenSSL 3.0 does not negotiate `record_size_limit` (RFC 8449), so no such limit is in force. With a version that does, those connections must stay with OpenSSL.
- Two more findings were [mended later](bugs/tls-ends-and-old-secrets.md).

## Wrong guesses

- **The IPsec library is not quicker everywhere.** Version 1.3 uses the wide instructions only with AVX-512. On Zen 3 it takes its
  AVX2 code, and a megabyte cost 520 µs in a profile on a busy host. The gain there is OpenSSL's record layer and the memory.
- **The secrets are not free.** OpenSSL gives them out only as lines of a key log, and formats five of those with `sprintf`, a byte at a time.
  That is 2% of a join's CPU, and deriving the keys again is 1.4%.
