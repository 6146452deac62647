# Several tracks under one seal

**Problem.** There was one rendition: a 3.3 Mbit/s stream on a 2.5 Mbit/s link stalled for 15 s of 40, and a viewer's
language changed no commentary. ffmpeg sends a ladder as unrelated uploads, which reach three origins in any order.

## The seal

A seal lists its tracks, and its old fields stay as track 0. Stored seals need no migration, and a single track takes the
path that it always did. A timeline for each track was rejected on paper: it multiplies seals, and lets two renditions of
one number show different events.

One seal does not mean one write. Every upload is confirmed only once it is staged in etcd, so five tracks cost five
writes of the match's head a segment, and ten with resent inits. Only the last of them adds a seal or wakes the sites.

## Telling tracks apart

I expected the boxes to be enough. They are not: in ffmpeg's output every track has id 1, all renditions share a
timescale, and the inits of two commentaries were the same bytes. Two silent commentaries have the same segments too, which
the check for repeats took for one.

| Option | Outcome |
|---|---|
| Order of arrival, and sizes | Wrong as soon as one upload is lost or overtaken. |
| Store every playlist | Right, but doubles the writes. |
| **Playlists decide; a name that counts on predicts them** | Chosen. A playlist is stored only for a segment in doubt. With random names, every segment waits for its playlist. |

`ShuffledLadder` delays half of all uploads by up to 1.1 s, with counting and with random names. My first version lost a
track for two seals when its first segment was lost: the playlist overtook the second segment, and found nothing to name.

## Sound drifts against pictures

Pairing segments by count looked obvious. But ffmpeg cuts sound every `hls_time` and pictures at key frames. At 29.97
frames a second with `-g 60`, that is one extra audio segment every 33 minutes. So tracks are paired by media time, and a
track's share of a seal may be two uploads, which the edge joins.

## An encoder of one segment

A file of one segment lost its sound and its lower rungs. ffmpeg finishes one track at a time, so the first track's playlist ended before the
origins had heard of any other, and an ended run was sealed at once. Waiting for the tracks that the master playlist names would not do: that comes last, or never.
An encoder's only segment now waits for the 1.5 s within which its tracks may start. A multiplex holds all its tracks, and does not wait.

## A missing track

| Option | Outcome, by reasoning and not by trial |
|---|---|
| Wait, as a single track does (3 s), then skip the number | One lost rung stops and breaks all the others. |
| `EXT-X-GAP` | Honest, but the viewer skips a number, and a rung that is gone for good is all gaps. |
| **Borrow the next lower rung, with its init** | Chosen. Nobody skips. ffmpeg's demuxer ignores a second init, so it shows that segment damaged. |

The wait is 1.5 s: over one retry by nginx, and under the 2 s that video may be late.

## Fallback sites in the master playlist

Chromium's own HLS left its site with nothing wrong. I expected content steering to be the cure.
`experiments/master_playlists/run.js` plays three rungs and two commentaries from three sites for 20 s, kills the viewers' site,
and plays 30 s more. One run each, in Chromium 156, with hls.js 1.7.5, Shaka 5.3.8 and video.js 8.24.1. Figures are
seconds played of those 30.

| Form | Chromium's own stays at its site | Chromium's own | hls.js | Shaka | video.js |
|---|---|---|---|---|---|
| **Redundant streams** | No | 30, having left before | 30 | 30 | 30 |
| Pathways and a steering tag | No | 30, having left before | 30 | 30 | 12 |
| The same, own site last | No | 3 | 30 | 30 | 12 |
| `SCORE` by site | No | 3 | 30 | 30 | 30 |
| Own site alone, others as pathway clones | Yes | 3 | 14 | 4 | 12 |

The three libraries stayed at their site under every form. The steering manifest was a `data:` URL, and the clones' hosts
had ports, which the standard does not allow; clones may do better on real hosts.

No form suits all four. Chromium's own never failed over, so fallbacks can only harm it, and the same holds for ffmpeg,
which opened connections to all three sites. They now get their own site alone, and all others get redundant streams.
The price is that the edge recognises two clients by their headers. If those change, they get the full list again. My first
guess at Chromium's mark, its `Accept-Encoding`, was wrong: for playlists it sends none. It does send `Range`.

## Not built

An overloaded edge does not hand out a lower rendition by itself. That needs another init, which a media playlist that is
the same on every node cannot announce. Players step down by themselves as downloads slow.
