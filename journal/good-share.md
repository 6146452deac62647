# The good share, and cheaper checks of real video

## A figure that refusing joins cannot improve

The headline is the wait of those who were admitted, and leaves stock players out. An edge that refuses half the crowd, or lowers everyone's rendition,
improves it. So a rehearsal now counts every segment that anybody wanted, as good or by its worst shortfall.

The hard part is what a refused viewer wanted.

- **The scenario's curve times the segments** needs no record of viewers. But crowds, departures and each join's own moment blur it by about a segment a viewer.
  That is 3% of a one-minute run, and the goal is 99.99%. It was not built.
- **Counting for each viewer** was chosen. One who is admitted missed the segments that were published between its first attempt and the one that it starts with.
  One who never is missed all until it left. A prompt join starts with the newest segment, and so misses none: the three clean runs below gave exactly 1.

Segments are counted by number and not by arrival, so the worst 10 s holds the same segments for everyone. Only video is judged. Late sound is a violation of its own.
A lower rendition is never good, which is right while no rehearsed viewer has a line of its own.

## Lighter viewers

With HD, viewers had been seen to take two to eight times the servers' processor time. I expected copying and page faults in the 1.5 MB bodies.
In a profile of 600 viewers of 1080p, the thread that decodes samples took 25% of all time, and all the rest of the tool 19%. Copying was 1% and hashing 2%.
Each worker decoded two to four whole answers of every segment, so that cost grew with the workers.

Answers of one rendition differ only in their key frame's bands, and every slice of every answer is already compared by its hash. So a sample needs only its key frame decoded.
The workers take turns to decode one answer a segment in full. The price is that a rendition is no longer decoded in full for nearly every segment.

These are 3,000 viewers of a 1080, 720 and 360 ladder over HTTPS, with ten edges and six workers, for 24 s. Old and new ran in turn on 20 cores of an AMD EPYC.
Compilers ran on the host's other cores for part of the time.

| Seed | Viewers' CPU, 28c9a5b | Now | Servers' CPU, 28c9a5b | Now | Answers decoded in full |
|---|---|---|---|---|---|
| 41 | 76.3 s | 43.5 s | 84.1 s | 82.1 s | 212, now 13 of 223 |
| 42 | 80.3 s | 44.2 s | 87.8 s | 83.7 s | 226, now 14 of 257 |
| 43 | 70.9 s | 40.5 s | 78.8 s | 78.4 s | 203, now 14 of 228 |

The ratio fell from 0.9 to 0.53. The old code did not reach two on this host with six workers, so the case that prompted the change was not reproduced.
The servers' time includes the origins' own decoding. Of what remains in the viewers, the kernel and TLS handshakes were the largest parts.
