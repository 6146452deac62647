# Whether anything grows with the length of a match

**Problem.** A final lasts three hours, and a node that restarts in the last minute must come back as fast as in
the first. `bench/scale/long_match.py` plays a match through 5 sites of 2 on one machine of 8 cores. It kills one
edge and one origin again and again to time them, and measures the others, since a restart would hide a leak.

| | Three hours at 30 times the speed | 47 minutes in real time |
|---|---|---|
| Viewers | 240, in 960 sessions | 4,000, at cost 1,000 |
| Acknowledged = confirmed = counted | 1,296,000 | 5,616,606 |
| Missed segments, or violations | 0 | 0, with a worst-window p99 of 245 ms |
| Edge: start to healthy | 1.12 to 1.14 s, 10 times | 1.12 to 1.15 s, 11 times |
| Origin: start to healthy | 0.08 to 0.15 s, 9 times | 0.09 to 0.16 s, 10 times |
| MiB of memory at the end: edge, origin, etcd | 40, 52, 175 | 32, 25, 103 |
| MiB of disk at the end: edge, origin, etcd | 10, 25, 137 | 16, 0.6, 126 |

![Three hours](../docs/images/three-hours.svg)
![In real time](../docs/images/real-time-half.svg)

## Reading the curves

- The fast run overstates whatever is kept by the clock. An edge keeps bases for five real minutes, which is 150
  minutes of that match, and its memory levels off exactly there.
- An origin's memory still rises at the end of the real-time run. That is its cache of bases filling: the fast
  run shows it stop at 52 MiB.
- etcd's memory levels off at about 100 MiB after 15 real minutes. In the six minutes of the fast run it never
  did, so that run alone does not show it to be bounded.
- An edge's disk creeps up with the number of sessions, which are kept, and not with the number of segments.

## Runs that failed

The first attempt at each shared its host with builds and, for some minutes, with a thousand other edges (a load
average of 1,100). In the fast run viewers fell over five minutes of match behind and missed 37,849 segments. The
real-time run was clean for 590 s, then had 12,143 violations, beginning with segments 6.7 s late, and was stopped.
Both were run again on a machine of their own. Impressions in the failed fast run were still exact.
