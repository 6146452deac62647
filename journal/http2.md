# HTTP/2 is a second transport under the same exchange

**The problem.** Apple's rules for low-latency HLS require HTTP/2. Without it a browser also opens a connection each for video, sound and playlists, and each costs the edge a handshake.
But everything that keeps a promise here had been built on one response for each socket: expiry, `delivered`, the send window's probes, the date of a request, and knowing that a client has given up.

## The design

| Class | Owns |
|---|---|
| `accepted_connection` | What both protocols have: the socket, the standby list, the share of the buffers, and the dealings with the send window and the write threads |
| `http2_connection` | When frames are read and written, and when requests are handled. It takes the socket from the `server_connection` that made the handshake. |
| `http2_session` | nghttp2, and the client's allowance of frames |
| `http2_stream` | One request, and the piece of its response that has not been framed. It is the [exchange's](exchanges.md) transport. |

Only edges offer it, and only by ALPN. An origin's uploads rely on a connection's order, and encoders gain nothing by it.

- **No handler runs inside nghttp2.** Its callbacks only take note, and streams are removed in one place. A request that is reset in the read that brought it never reaches a handler.
- **Bodies are not copied.** nghttp2 writes a frame's nine bytes, and the cipher gathers those with a slice of the shared buffer.
- **The server sets the order:** short answers, sound, video by the age of its request, and then long answers such as logos. Between viewers, the delivery queue's order is unchanged.
- **Expiry resets the stream while the piece's end is still unframed.** After that the kernel would go on repeating it, so the connection is reset. That is the usual case for a 4 KB segment or a part.
  The viewer's sound and playlists then fail too, on a line that has already held video up for seconds. A shut flow-control window does not waive expiry, as a shut TCP window does, since a lost `WINDOW_UPDATE` looks the same.
- **A cancelled stream is not delivered.** The client's host goes on acknowledging bytes that its program drops.
- **A client gives up with a frame, and not with a FIN.** A preference change must not outlive its client, so `client_gone()` reads the socket out of turn. A connection with such a write is therefore never lent to a write thread.
- **A request is dated by the kernel only if its frames were all that a read found.** Otherwise a later ping would make a write that lay in a frozen edge look new.
- **Reading goes on in a burst** for a connection that has something to send, or its body would wait for an unread `WINDOW_UPDATE`. Requests that it finds still wait among the reads, so an unread stream buys no priority.
- **The send window forgets a connection's probes** when flow control stops it or a stream is withdrawn. It would otherwise take bytes that never left for bytes that the link had lost.
- **One allowance bounds every flood.** A client may send 1,000 frames a second, and 16 more for each frame of a response. Envoy has a limit for each kind of frame; one count needs no new rule for the next kind.
- **`Connection: close` becomes GOAWAY.** An edge sends it to move a player under a shared URL, and the header itself is a protocol error in HTTP/2.
  There are two, a second apart, as there are for an idle connection. With only one, a request that crossed it was dropped, and depended on the client's retry. A standby that gives up its place gets one, since its file is needed at once.

## How much to frame at a time

What has been framed can be neither passed by sound nor withdrawn. The first version (ffd3d12a) therefore framed 128 KB at a time, and let the kernel hold only 256 KB unsent, against 1 MB in HTTP/1.1.
That was a wrong guess. The kernel already sizes a socket's buffer by its congestion window, so the limit bound only fast lines, where it cost more wake-ups and gained a few milliseconds.
Now a round is what the socket has room for, up to 256 KB.

`bench/scale/http2_cost.py` plays 300 viewers of 1080p with h2load, on loopback, with the protocols in turn. Figures are the edge's µs a MB.

| Version | Host | HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| Fixed rounds | EPYC with AVX-512, other cores busy | 439, 457 | 643, 556 |
| Fixed rounds | An idle EPYC without it | 846, 659 | 908, 811 |
| Rounds by the socket's room | The first host | 521, 590 | 542, 441 |
| The same, at d99511a4 | An idle EPYC without AVX-512, starved in the third run | 889, 736, 1,120 | 849, 777, 1,315 |
| The same, at c98fb3fe | The first host, whose other cores were very busy | 513, 473, 453 | 450, 480, 425 |
| The same, at 59b23d5a | A Zen 5, whose other cores were busy | 350, 307, 403 | 366, 390, 383 |
| Six more pairs, since those three disagreed | The same | 418, 445, 455, 387, 494, 473 | 471, 476, 504, 465, 516, 572 |

Over the nine pairs at 59b23d5a, HTTP/2 cost 11% more, against a goal of at most 15%. Single pairs ranged from 5% less to 27% more, and three were over the goal.

With 2,000 clients that each ask once a second, a connection took 14 KB of the edge's memory in HTTP/1.1, and 27 KB in HTTP/2.

## A browser keeps its dead connection

In HTTP/1.1 a cancelled request closes its connection. In HTTP/2 the browser goes on using the one that it has to a frozen site. That costs nothing here, since the module and hls.js both turn to another edge's URL, which has its own connection.
The standby keeps that one open.

| Chromium, one run each | Killed site | Frozen site |
|---|---|---|
| The module: how far the picture fell behind | 0 ms | 0 ms |
| The module: the latest segment, after publishing | | 244 ms, and 527 ms with the first fallback frozen too |
| hls.js with the guide's settings | 0 ms | 0 ms |
| The same in five parts, two runs | 3,098 and 798 ms | 904 and 2,601 ms |
| The same with HTTP/2 turned off | 3,131 ms | 2,801 ms |

curl, h2load and GStreamer's libsoup were tried too. No Apple player was. A player that has only a shared URL with several addresses keeps a frozen edge's connection, but none played through a silent site that way in HTTP/1.1 either.

## Expiry and `delivered` on a running edge

`bench/scale/http2_streams.py` puts three sessions' requests for a 720p segment on one connection, and holds all three up by flow control. One session changes its sponsor, one cancels, and one waits.
The first one's stream was reset 3.3 s after the change, and the connection stayed open. The third was still open after 8 s, and then came whole, as did the first one's new request.
`delivered` had exactly those two, with the new sponsor for the second. This covers a stream whose end is unframed. The reset of a whole connection is tested only in `http2_test.cpp` and its neighbours.

The same script passed again on 59b23d5a, with the same times.

## Did HTTP/1.1 lose speed?

A viewer of 4 KB segments [had been measured](cheaper-handshakes.md#a-joins-cpu) at 17 to 31% more processor time than in 0.5.0, and we put that down to the features added since. The profiles do not bear that out.

These are the edges' µs for a viewer in each 2 s, from `bench/viewer_cost.py --viewers 2000 --cores 10`, in turn. The host was a Zen 5 with a load average of 14 to 49 on 32 cores.

| Seconds after the last join | Seeds | 0.5.0 | 59b23d5a | Change |
|---|---|---|---|---|
| 6 to 22, as the script has it, and to 30 in the first pair | 7700 to 7702 | 121, 132, 110 | 176, 196, 129 | +45%, +48%, +17% |
| 6 to 12 | 7711 to 7713 | 112, 97, 76 | 116, 89, 79 | +4%, -8%, +4% |
| **28 to 48, in the same runs** | 7711 to 7713 | 116, 103, 75 | 107, 93, 80 | **-8%, -9%, +7%** |

Browsers shared the cores during both runs of 7700, and during the new code's runs of 7702 and 7713. To repeat the last row, set `SETTLING_S` to 28 and give `--seconds 20`.

The first pair was profiled. OpenSSL's libraries had 4.5% of the old code's samples and 16% of the new code's, four fifths of them within five seconds. So handshakes were still being made while the script took everyone to be only watching.
They were probably standbys, which a busy edge puts off for 15 s. The script then charges them to watching and not to the join, and in the first row it did give joins of 1,227 to 1,511 µs, against 0.5.0's 1,777 to 1,893. The earlier runs were not profiled, so we cannot be sure that they had this cause.

`perf record -e cpu-clock` then took the next 10 s of each run in the last row. These are the means of three, in the same unit:

| Where | 0.5.0 | 59b23d5a |
|---|---|---|
| The kernel | 40.6 | 38.7 |
| Counting copies, for [one screen](one-screen.md) | 0 | 1.5 |
| The playback monitor and the census of viewers | 0 | 1.2 |
| Expiry and `delivered` | 2.3 | 2.3 |
| The rest of our code, with the HTTP server | 30.0 | 27.8 |
| libc | 12.0 | 10.7 |
| Cryptography | 7.3 | 6.6 |
| Other libraries | 8.1 | 8.0 |
| All | 100.3 | 96.8 |

So the new features that the profile can name cost about 3%, and the whole is level within this host's noise, which is about a tenth. A viewer's share of the burst was 32, 26 and 25 µs, against 35, 34 and 23. An edge took 9 MiB more, of about 85.
