# One timeline for a match, whichever encoder makes it

A restarted or backup encoder sent media time backwards, behind a discontinuity. hls.js played on, and native players did not. A
tester's rewriting proxy showed that the timestamps had to go on and the tag had to go: with the tag, VLC still stopped for 23 s.
That trial had dropped the playlists' dates too.

## Where timestamps are rewritten

| | At the origin | At the edge (chosen) |
|---|---|---|
| Cost after the first restart | A second copy of every segment, hashed and flushed on two origins before its seal | One more copy in memory of each track, on each edge that serves it |
| Repeats and parts | Known by their hashes, so each needs two | Unchanged |
| An edge of release 0.5.0 | Serves the new timeline | Serves the old one |
| Bytes that differ by viewer | Need a second mechanism | Can use the same |

Only the second was built. A shift is not known until a segment is due, and by then its bytes are stored. The first would thus
have slowed publishing for the rest of the match, where the second costs something only during one upgrade.

The seal's old fields keep their meaning: the base's own times, and a count of the source's breaks. New fields hold each stream's
shift, and how many breaks were bridged. So an old edge still serves raw timestamps behind a tag, and an old seal reads as one with
nothing to move. An old origin drops the new fields, and the next break is then marked.

That was first thought enough, with an upgrade step. A tester then showed that every edge is drained in an upgrade, so after one
restart every viewer moved from one timeline to the other, with no tag. Edges now report that they retime, and origins mark a break
as before while any edge's last report says that it does not, until that edge is upgraded or removed. At first only recent reports counted, and an old edge that was
frozen during a break came back with other timestamps. One that the origin has not heard since the origin itself started can still disagree with the others.

## Sound

Picture and sound never end together, as a frame of AAC lasts 21.3 ms. With ffmpeg's HLS muxer they can be seconds apart.

| Rule | Fault |
|---|---|
| Join each stream to its own end | Sync moves at each restart, and the errors add up. |
| Shift all streams alike | Sound gets a hole or an overlap. Timestamps can go back, and a player that counts samples drifts. |
| Shift alike, then cut or pad whole frames and join (chosen) | Sync is off by up to half a frame. |

The error is measured against the source at each bridge, so it cannot add up. In nine seeded runs of 25 restarts, no stream had a
hole of one tick, and sound stayed within 10.8 ms. Padding stops at the playlist's targets, and needs AAC-LC. Otherwise a hole is left.

## What a change of format is

Two starts of ffmpeg write different bit rates and edit lists into their inits. A digest covers only what decoding depends on, and
viewers keep the init that they have while it is the same. The difference between the two edit lists goes into the shift, or an
encoder whose sound starts 150 ms late would play that far out of step. Timescales and track ids count as format. They could be
rewritten, but an encoder that differs in them nearly always has other parameter sets too.

## Dates

After an outage, dates can jump with the clock or follow the media. Both were built, and played once each through an encoder that
was restarted after 8 s. These are the longest stops, on a busy host, and include the outage.

| | hlsdemux | hlsdemux2 | VLC | mpv | ffplay |
|---|---|---|---|---|---|
| Dates jump | 11.2 s | 11.1 s | 3.1 s | 8.3 s | 8.9 s |
| Dates follow the media (chosen) | 11.2 s | 8.9 s | 3.3 s | 8.4 s | 9.0 s |

The guess that VLC minds the dates was wrong. They follow the media because players of parts [already need that](ladders-in-parts.md), and
because one timeline should have one mapping to dates. The price is that dates fall behind the clock by every outage.

## Results

The longest still picture in the 45 s after the encoder was killed, in one run each. The first rows are the tester's.

| | hlsdemux | hlsdemux2 | VLC | mpv |
|---|---|---|---|---|
| Restart, before | 37 s | 31 s | 30 s | 29 s |
| Backup, before | 25 s | 19 s | 31 s | 17 s |
| Restart, after | 0.1 s | 0.1 s | 0.1 s | 0.3 s |
| Backup, after | 0.1 s | 0.1 s | 0.1 s | 0.1 s |

Other restarts stopped the old hlsdemux for up to 4.7 s. Once in 15 plays its picture froze for good while its sound went on. That
did not recur with its log on, and the cause is not known.

A player still stops if an outage outlasts its buffer, and then resumes only at its next reload of the playlist. GStreamer reloads once
a target duration. When that was 6 s, it once stood for 1.3 s after a takeover. On an overloaded host one takeover took 9.2 s,
and GStreamer, VLC and mpv then needed 1.3 to 1.8 s more.

With every fix, `tests/takeover` played a 720p ladder three times whole and once in parts, on a busy host. The backup took over
3.5 to 5.2 s after the kill. From then on no player stopped for over 0.2 s whole, or 0.8 s in parts, and each bill was exact.

Its first runs found that [a takeover could begin with silence](bugs/takeover-began-with-silence.md). The rehearsal also had to learn
the rule: after two segments of real video had closed short, it reported 760 wrong answers that were right.

Fragments' sequence numbers are not rewritten. VLC logs their jump, and plays on.
