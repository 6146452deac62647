# A full-length match

Do memory, disk and open files level off over a whole match, and is the bill exact? `scenarios/full-length.toml` was played once, at fc58c8d3, which is before HTTP/2, the archive, packages and ads.
It has two hours of 720p and 360p with bands, up to 600 viewers who come and go, ten edges, and a fault every four minutes. The host was also compiling, with a load of about 100 on 32 cores, so its waits mean little.

All 1,883,640 acknowledged impressions were counted, and none of the 1,889,512 answers was wrong. **50 segments of video and 3 of commentary were late,** and 13 joins were refused. These are the largest figures among the nodes of each kind:

| Minute | An edge's memory | Its disk | Its files | An origin's memory | Its disk | etcd's memory | Its disk |
|---|---|---|---|---|---|---|---|
| 10 | 171 MiB | 14 MiB | 190 | 196 MiB | 82 MiB | 148 MiB | 129 MiB |
| 30 | 175 | 21 | 204 | 195 | 82 | 142 | 323 |
| 60 | 180 | 22 | 145 | 180 | 82 | 195 | 508 |
| 90 | 180 | 22 | 196 | 178 | 83 | 163 | 448 |
| 117 | 181 | 22 | 188 | 179 | 82 | 171 | 509 |

The faults restarted many of the nodes, which could hide a slow leak.

## An edge held its own video back

About 40 s after one edge had restarted, it had 20 viewers, and concluded that its link was full. That link was loopback. Its limit fell to 1, and with three viewers left it still kept a segment waiting for 5.7 s.
One viewer waited 7.5 s. It recovered within 25 s.

The first guess was that starved readers acknowledged late. [The same symptom was later reproduced, and two causes mended](least-pace.md).

## A second match

The same scenario was played at 6f53dc09, with all its nodes and viewers on two cores of a shared host. The first 83 minutes, with 20 faults and 1.29 million segments, had no violation, and 8 joins were refused.

Then another experiment started 1,000 edges on that host, the origins could not flush for many seconds, and video was late. Later still, compilers and tests shared the two cores. In all, **61,234 segments were late.**
The origins let one track stand in for a late one, which the judge counts as 272 wrong renditions and 104 wrong commentaries. Players that kept retrying got 429 20,308 times, probably from the fault in counting screens that 4f68f35b mends.
All 1,872,890 acknowledged impressions were counted, and no number was skipped or repeated. The wrong guess was that pinning cores would isolate the match: the disk was still shared.

| Minute | An edge's memory | Its disk | Its files | An origin's memory | Its disk | etcd's memory | Its disk |
|---|---|---|---|---|---|---|---|
| 10 | 197 MiB | 14 MiB | 198 | 193 MiB | 82 MiB | 131 MiB | 128 MiB |
| 30 | 201 | 22 | 198 | 177 | 82 | 133 | 317 |
| 60 | 206 | 22 | 129 | 182 | 82 | 162 | 320 |
| 100 | 207 | 22 | 230 | 186 | 82 | 169 | 382 |
| 119, after the overload | 235 | 23 | 202 | 188 | 83 | 254 | 582 |
