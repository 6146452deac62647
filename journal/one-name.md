# One name for native players

**Problem.** GStreamer, VLC, mpv and Media3 stop when their site is killed, because they do not use a master playlist's other sites. They do connect again to the same name.

**Decision.** An edge that is reached by a `shared_url` serves the player and never redirects it. Whatever is behind the name moves the player, and the edge only tells it what it needs.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does an edge know? | `Host` names a shared URL. | A mark in the path would not cover a session's ordinary path under the shared name. "Any name but my own" would stop all redirects at an edge behind a proxy that rewrites `Host`. |
| How does a balancer place a session? | By weight at first, and then by a stick table on the token. | Consistent hashing needs no table, but every change of weight moves players. Each move costs a lease, and a place for 30 s. |
| How does it learn the weight? | A header on `/readyz`, and an agent port for HAProxy, which cannot take a weight from a header. | Failing `/readyz` when full would evict all of that edge's players, and then bring them back. |
| May a ready edge say 0? | No, 1 at least. | If all said 0, HAProxy would refuse the players of a lost site, for whom the reserve is kept. |
| How does an edge shed a player? | It serves the request, and adds `Touchline-Move` and `Connection: close`. | A 503 would do behind HAProxy, but with several addresses ffmpeg would skip that segment. Only a newcomer beyond the reserve gets one. |
| What does `touchline up` run? | A balancer of its own, on the project's HTTP server and client. | HAProxy would be one more program to install. Sharing a port among the edges would not pass over a frozen one. |

## Results

`python3 -m one_name` plays 180p with two commentaries on three sites of two edges, and loses each site in turn for 12 s. It reads each player's screen 100 times a second.
*Silent* drops the site's packets, and *frozen* only stops its processes. A drained site is killed as soon as `drain` says that it is safe.
The players were GStreamer 1.22 (`playbin3` and `playbin`), VLC 3.0, mpv 0.35 and ffplay 5.1. Each row is one run, on cores that did little else.

| Behind | Faults | Frames skipped or repeated | Longest still picture |
|---|---|---|---|
| HAProxy | Killed, frozen, silent, drained | 0 of about 6,500 for each player | 0.09 s |
| `touchline up` | Killed, frozen | 0 of about 2,250 for each | 0.06 s |
| HAProxy with a timeout of 2 s | The same four | ffplay skipped 12 once, after a frozen edge held its playlist | 0.96 s |

ffplay reloads its playlist once a target duration, which is two segments, so it can have as little as 2 s in hand. The shipped timeout is 1 s.

With several addresses alone, from `touchline dns`:

| Fault | GStreamer | VLC | mpv and ffplay |
|---|---|---|---|
| Killed | Plays on | Plays on | Play on |
| Drained, with the records left as they were, and then killed | Plays on | Plays on | Play on |
| Silent | Stands until the site returns | Stands for 6 s, and skips 12 frames | Stand until the site returns |
| Frozen | Stands until the site returns | Stands for 3.5 s, and skips 12 frames | Stood for 30 s, to the end of the run |

Each player connects to the first address that it is given, and waits long for one that does not refuse it. For the same reason `drain` ended by saying that five viewers would not be moved.

`scenarios/one-name.toml`, cut down to 600 viewers and 60 s on a busy host, had no violation, and its stock players waited 205 ms at most.

## A wrong guess

In the first run VLC skipped 12 frames every 4 s, and we blamed the faults. A control with no fault did the same. The players had started when the playlist had four segments.
With ten, VLC skipped nothing. So VLC stutters if it is opened in a match's first seconds, under any URL. Its log says that its clock reference comes too late at each reload.
[VLC's master now waits](bugs/vlc-stuttered-from-kick-off.md) until enough is listed. `--listed 2 --faults well` plays that case.

## No stand-in renditions

A full edge lists a lower rendition's segments in a higher one's playlist. The next edge under the same name could not know that, so a listed URI changed.

| Option | Why |
|---|---|
| Store what was listed with the session | It takes a write for every viewer, just when the link is full. |
| Withdraw a rendition in the whole cluster | One full link would cost everyone their picture. |
| **List no stand-in under a shared URL** | Chosen. These players change rendition by themselves, or ignore a stand-in anyway. One that is held to a rendition now has late video on a link that has shrunk, unless there is a CDN. |

With this change, the five players again skipped and repeated no frame behind HAProxy, through all four faults, and stood still for at most 0.07 s.

## An edge that is lost in mid-segment

HAProxy cannot repeat a response that has begun. We tried making it hold each segment whole, with `tune.bufsize 4194304` and `http-response wait-for-body`, and turning its time-out into a redirect to the same path.
These are 3,000 requests from 200 connections, through HAProxy 2.6 on a busy host:

| Settings | An edge goes silent | An edge closes | Processor for a playlist | For 1.5 MB | Memory |
|---|---|---|---|---|---|
| Passing bytes on as they come | Half a segment | Half a segment | 0.06 ms | 1.1 ms | 21 MB |
| Holding segments | All of it, after 1.05 s | Half a segment | 1.25 ms | 2.3 ms | 1.5 GB |
| **A Lua service, as shipped** | All of it | All of it | 0.12 ms | 5.0 ms | 1.0 GB |

The second row mends only half of the fault. So a Lua service fetches each answer with HAProxy's own HTTP client, through a second frontend that has the usual stick table and retries, and asks again if the body is short.
A large segment costs nearly five times the processor that way. We did not profile that, and chose the right answer over the cheap one. The first row's memory leaves out the kernel's receive buffers of 4 MB, which are no longer needed.

Resuming by `Range` cannot work, since another edge's bytes may differ: its overlay can be plain, or of newer choices. Varnish can hold and retry, but is one more program to run, and was not tried.

`python3 -m one_name --faults cut_short` lets 10 KB of a site's next answer through, drops the rest and kills the site. With all three sites cut so, none of the five players skipped a frame of about 1,250.

## What remains

- The stall of 26 s in `hlsdemux2` and the old `hlsdemux`'s frozen picture, both after an encoder's restart, were not met. These runs restarted no encoder.
