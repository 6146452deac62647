# Limits that are not listed as bugs, and why

The [known issues](../docs/known-issues.md) are the open bugs. The testers and reviewers, who are models, also listed the behaviour below. Each is impossible to mend, a choice that breaks no promise,
or a missed goal for speed. Unless a row names a run or an entry, its reason comes from reading the code, and no fix was built.

Some rows have since become known issues as well, because a broken promise is a bug however hard it is to mend. They are the stalled encoder, the failed CDN, two screens on one session, and two rare cases of late video: [one segment of 19 million](../docs/known-issues.md#stock-player-tries-two-silent-sites), and [the slow burst](../docs/known-issues.md#unexplained-slow-burst).

## No fix is possible

| Limit | Reason |
|---|---|
| Most of a shard's replicas lose their disks before one has recovered | What only they held is gone. The loss is reported. |
| A disk confirms a flush that it has not made, a monotonic clock stops, or all the origins' clocks step together | Nothing is left to compare with. |
| Origins are in two regions, and the larger is lost | Two regions cannot both be a minority. The manual asks for three. |
| etcd goes back in time, or is founded anew, while the only edges in reach know nothing newer | Nobody who is present can tell. [Witnesses](witnesses.md) report it when one who knows returns. |
| An edge's memory goes bad after a segment was checked | A hash for each response would be worked out in the same memory. |
| A segment with old choices waits in a router or a proxy, or its edge is frozen | [No server can withdraw bytes that have left it](bugs/stale-choices-crossed-a-full-link.md). |
| After a change of choices, the player module shows its buffer on a modest line, or in old video of a match with no archive | Fetching the buffer again would stop the picture, and that old video exists nowhere else. |
| A master playlist has the last commentary that the edge knows, while most of the viewer's replicas are down | No edge can know the present choice, and a refusal would stop the video. |
| Two screens share one session's URL | They send the same requests as one player that hedges. |
| A signed CDN URL is passed on | A CDN cannot check a session. The URL gives one plain segment for 30 segments' time, and a protected match still needs its key. |
| Two encoders share a URL or have no id, or two sources play the same leader with the same timestamps | Nothing in their uploads tells them apart. |
| A backup encoder has other codecs, is not in step, or dies between two tracks; or an upload in parts breaks | Video that no encoder has sent, or that begins at no key frame, cannot be joined without decoding it. [Twins](twins.md) avoid this. |
| Playlists' dates fall behind the clock after an outage of the source | A timeline with no holes cannot also keep up with the clock. |
| Events show late while `ingest` starts, works off a backlog or polls its source | The picture's true time is unknown, and a guess must err on the late side to keep promise 1. |
| ffmpeg, GStreamer, VLC or mpv loses its site without a balancer that holds whole answers | They know one URL and never ask again. The manual gives such a balancer. |
| A stock player in a browser waits seconds for a silent site | The time-outs are its own, and a silent site can tell it nothing. |
| A stock player's edge is slow, and its next two URLs are both in silent sites | Its three time-outs of 0.8 s are more than the promise allows, and they are its own. [One segment of 19 million](the-whole-final.md) was late that way. |
| A drained edge sends a player that names no `from` back to the site that it has left | Nothing in its request says where it has been. It loses one time-out, and goes on to its next URL. |
| Viewers wait while an encoder that is still connected stalls in mid-segment | The video does not exist yet. Closing the segment short would lose what the encoder then sends. |
| The CDN fails, and its viewers do not fit the edges' links | The links cannot carry them, and those who are at the edges come first. |
| Nodes that `rotate --force` passed over hear only each other | They cannot learn of the rotation. `--force` is the operator's word that they are down. |
| An origin stops when a shared etcd's revision falls after a crash | That is a bug of etcd, mended in 3.4.32 and 3.5.14. The member then judges writes differently from the others, so stopping is right. |

## Choices that break no promise

| Limit | Reason |
|---|---|
| A stock player with no code to acknowledge earns nothing | Promise 3 counts acknowledged segments. The others are under `delivered`. |
| A viewer's history at an edge is lost with that edge | It is an aid to support, and was never confirmed as stored. |
| Figures by stretch and by session [live only on the edges](bugs/final-details-live-only-on-the-edges.md), and an edge that is killed loses some seconds of `delivered` | The first have the same replicas as every impression, and are in backups. An edge learns of a delivery only afterwards, and the figure says that it is incomplete. |
| A break is up to a second off its cue; RTMP's cues, Teletext, HDR and `SAMPLE-AES` are not read; a cropped restream cannot be traced | Each would be a feature, and the manual states the limit. |
| A blackout of HEVC or AC-3 gets 403, and a missing track with no like is a gap | No slate or silence can be made for them, and showing the match would be worse. |
| A listed balancer or proxy is believed about a viewer's country | The operator has said that it is trusted. |
| An ad server is told a viewer's address and user agent | VAST servers need both, and the manual says so. |
| Origins, backups and the bucket hold a protected match in the clear, and a node that is broken into can forge data | The promises cover faults, and not a hostile node. The manual says what to rotate. |
| An erased member's hash stays, as do old bytes in ledgers and backups | The hash is what keeps a restore from undoing the erasure. |
| A stock player gets 410 an hour after the whistle | A bill must become final, and such a player cannot be told to join again. |
| `init` requires a link's rate only if a host or the shared URL is public | Scripts that follow 0.6.0's manual make trial clusters on private addresses, and must keep working. `init` cannot tell those from real hosts behind a NAT, and a node cannot refuse to start, since old settings must work too. For such hosts it prints a reminder, and the edges estimate the rate. |
| Joins are refused to keep room for lost sites, and a slow host sends plain video | That is what promise 4 asks for. |
| Some players need the manual's code for keys, low latency or a lost site, or cannot follow a rotation of keys | The faults are in those players. The known issues list those that testers have met. |

## Missed goals for speed, and what has not been played

| Limit | Reason |
|---|---|
| Whole HD segments miss the 300 ms goal, and a core carries fewer HD viewers than the goal | Promise 4 allows 2 s. |
| A surge of 60 joins a second costs an edge 3.5 times its calm messages for the ledger and keepalives | [The goal is 1.5](joins-and-changes-share-envelopes.md), and no answer is wrong. |
| 500 matches take up to 23 s to catch up after an outage | [The goal is 10 s](many-matches.md), and no answer is wrong. |
| A distant origin machine takes up to 45 s to be healthy | Nothing is stuck. At 150 ms, about 8 s go on a dozen calls that each open a connection, 4 to 6 s on etcd's start, and up to 4.5 s on the first read. |
| A large bill takes over a minute to become final | In one run with 400,000 sessions, totals could not be read for 17.2 s of that, which is within promise 3. A million was not tried. |
| Video was late on hosts that had no processor left for the nodes | The same runs were clean on cores of their own. |
| 1.2 million viewers, a match of two hours, and televisions, phones and Safari have not been played on this code | These are runs that have not been made. |
| One burst of whole HD segments once took a second longer than the others, and [44 viewers were late](the-whole-final.md) | It has not been seen again, and its cause is not known, so no test can show it. |
| Two nodes died or stayed away while frozen on a shared host, and four segments once had no receipt | None has recurred. They are unexplained, and not disproved. |
