# Territories, and a slate made of the segment itself

## The problem

Rights are sold by country. A service could gate the join by its own sign-in, but a session's URL then worked anywhere, and nothing could black a country out in
mid-match. Stock players take a 403 for a failed site and stop, so a refusal can end a blackout only by a reload.

## Where the rule lives

| Option | Verdict |
|---|---|
| In each seal | A seal cannot change, so a blacked-out viewer could still fetch the last five minutes, and could not after the lifting. Not built. |
| In the cluster map | The map is shipped whole, and knows no matches. Not built. |
| **In the catalogue, under its `revision`** | Chosen. The feed, the edges' saved copies, the order of writes and backups all carry sponsors already, and needed no change. |

A request keeps its country while it is held, and the rule is read when the segment is sent. The cost is that a rule cannot change once the match has ended, since
the feed announces the revisions of running matches only.

## The slate

| Option | Verdict |
|---|---|
| A ready-made clip behind a discontinuity | It needs playlists that differ by viewer, and a listed segment must not change. A discontinuity [stopped three stock players](one-timeline.md) for 17 s or more. Not built. |
| Encode one with OpenH264, with its parameter sets in the samples | An `avc1` track may not carry them there. Not built. |
| Bands' slices over the whole picture | They decode only in streams that take bands. x264's default stream has the 8x8 transform. Not built. |
| **Rewrite each sample under the stream's own parameter sets** | Chosen. |

Each picture keeps its type, frame number, order count and marking, so the decoder's state is what it would have been. An intra picture has raw macroblocks for the sign, and
others that copy a neighbour. Every other picture is all skips. With no residual, the stream's transform and matrices play no part. This took a CABAC
writer of 60 lines, which replaced the special case that wrote skips for bands.

The slate is made where a source is read, as one more source. So it is made once on each edge that needs it, and parts, retiming, bands and encryption apply to it unchanged.
It has a sign and no words, because text would need the painter on edges that never load it, and a variant for each language.

A blackout that starts in mid-segment freezes the picture until the next segment. One that ends in mid-segment lasts to that segment's end, because real P pictures on top of a
slate would smear. Anything that cannot be replaced, such as HEVC or 5.1 sound, gets 403 and is never passed on.

## Trust

One list of proxies would have been simpler, and wrong. A balancer that passes TCP on also passes the viewer's own `X-Forwarded-For`. So `proxy_protocol_from` and
`trusted_proxies` are separate. The PROXY header is optional from the listed addresses, against its specification, because the operator's commands often come from the balancer's host. It
is peeked at and taken off the socket before the connection is opened, so TLS and HTTP know nothing of it.

A country in a session's URL needs a new token format, which 0.5.0 refuses. Some identity providers send `country` unasked, so their viewers would have lost their fallbacks
during an upgrade. Origins therefore tell edges which features no node lacks, and until then the claim is left out. A session that joined in mid-upgrade is judged by its address.

## What was seen

`tests/rights` ran on five sites on a busy machine, and killed one during the blackout. The times are from the command to the screen, so they include each player's buffer.

| Player | Slate after | Match back after | The same in four parts |
|---|---|---|---|
| hls.js | 5.7 s | 5.7 s | 2.9 s and 2.9 s |
| GStreamer | 7.8 s | 7.8 s | 7.8 s and 7.9 s |
| VLC | 7.1 s | 7.6 s | 3.5 s and 3.8 s |
| mpv | 5.4 s | 5.5 s | 5.8 s and 7.8 s |

The watch page hid the picture after 1.9 s, and played on through the loss of its own site. HAProxy's headers of both versions, with extensions and under HTTPS, gave the right
countries. A first run without bands failed before any rule was set: the test reads frame numbers between black margins, which only a picture with bands has.

Both runs passed again on 59b23d5a. The slate was on the four players' screens after 3.1 to 7.7 s, and after 1.9 to 7.7 s in parts. curl also watched from two countries under HTTPS, by both versions of HAProxy's header and by
`country_header`, while a site was killed. Those outside the territory got their first slate 1.6 s after the command, and nothing else until the lifting. The others got none.
