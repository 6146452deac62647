# Requests that come late, or from a client that has gone

## When did it arrive?

A write can lie for a minute in a frozen process's socket, and must not then be taken for new.

| Source | Verdict |
|---|---|
| The time of reading | Blind to a freeze, and to the accept queue. |
| `SO_TIMESTAMP` | On the wall clock, which can step. |
| **`TCP_INFO`'s `tcpi_last_data_recv`** | In kernel ticks, and it runs in the accept queue. One system call, made only if the handler asks. |

The kernel dates only the socket's newest bytes, which misleads in three cases. A large upload fills the window during the freeze and
finishes after it, so an upload is dated when its head is read. A request with another behind it looks as young as that one, so it is
dated by when the loop last saw the socket empty. And over TLS the request is not even sent until the frozen process has answered the
hello, so the hello's wait is added.

## A client that has gone, and does not look it

The independent check cut a viewer's link, let a plain `PUT` time out and close, confirmed two changes elsewhere, and restored the link.
The client's kernel sent the first request again, and it won: 85 violations among 100 viewers. The request was young at the edge, and its
client looked present. After a retransmission timeout the sender's window is one packet, so the FIN waits for our acknowledgement, which
Linux delays on a busy connection. The FIN came 48 ms after the request, and the version was reserved in 20. We had assumed that a FIN
travels with the data before it.

| Option | Verdict |
|---|---|
| Wait out the delayed acknowledgement | Up to 200 ms more for every change, and it still needs the round trip on top. |
| Wait only for a retransmitted request | The receiver cannot tell one: it never saw the first copy. |
| Send `100 Continue`, and see whether a reset comes back | The same round trip, and some clients mishandle one that they did not ask for. |
| **`TCP_QUICKACK`, then wait for `tcpi_rtt` + 4 `tcpi_rttvar`** | The FIN comes in one round trip. At an edge the wait overlaps the reservation. |

Every write that does not say what it follows now does this: preferences, both kinds of `DELETE`, init, delay, sponsors and map edits.
The operator's edits moved to a lane of their own, so that video does not wait for a distant operator. Encoder uploads never probe, since
ffmpeg closes after each. Nor do joins: each would pay a round trip, and a late one costs only a session that nobody uses.

## ffmpeg lost uploads over TLS 1.3

With an origin stopped for 40 ms in every 45, the documented ffmpeg command delivered 10 of 11 files to a79dc75. ffmpeg never reads
after its handshake. TLS 1.3 sends the session ticket after the handshake, so ffmpeg closes with input unread, its kernel resets the
connection, and whatever it had not yet sent is discarded. Nothing that the server does afterwards can recover those bytes.

| Option | Verdict |
|---|---|
| TLS 1.2 only, or no tickets, at origins | It works, but is a special case for one role, and costs publishers their resumption. |
| A larger receive buffer | Narrows the race, and does not close it. |
| **Send the ticket only after the first request is whole** | Nothing is ever unread while an upload is under way. |

The same run now delivers all 11, with and without `-http_persistent 1`. A `GET` gets its ticket when it is read and not with its
response, so that the burst does not pay for it.

## Tokens before bodies

32 unfinished uploads with no token filled the 256 MiB that an origin allows, and a real one got 503. The origin now sees each head
before any body is kept. That left a way round: reading ahead of a held request, which ffmpeg needs, kept up to a body's worth of
anything. So only a connection that has had a body accepted may be read that far ahead. The first version of that limit let through
twice what it said, since it checked before a read of the full size; the test with a small budget found it.

## How full is the link?

The kernel takes a whole segment at once, so the hand-off says nothing. Asking every socket for its unacknowledged bytes would cost a
system call for each viewer and poll. `SO_TIMESTAMPING` with acknowledgement stamps is exact, but adds a wake-up and a read to each
response. We follow about 64 responses of each burst, every 20 ms, and report the median, which a few slow viewers cannot move.
