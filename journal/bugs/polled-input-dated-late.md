# From a live HLS source, `touchline ingest` showed goals up to 4.4 s before their picture

**Found by** the clients tester, a model.

**How it showed.** The source had 6 s segments, and its delay was stated in excess. Own times were 4.2 to 4.5 s ahead
if the command started 5 s after a segment was listed, and 0.5 s behind if it started after 0.1 s.

**Cause.** A frame was dated by when the demuxer gave it. FFmpeg asks for the playlist once a segment, at whatever
phase it started, so `ingest` itself added up to a segment. The operator cannot know that figure.

**Fix.** Frames of an HLS or DASH input are dated earlier by the longest wait that has been seen, up to 10 s, which is
also assumed until one has been. Events are late by up to a segment of the source: in the tester's run, by 2.6 to 3.6
s.

**Tests.** `test_a_live_playlist_is_never_ahead_though_it_is_polled_late`, in `tests/encoder/test_playlists.py`.

## That fix made events late for good after one stall

**Found by** the tester of the ingest fixes, a model. A source of 2 s segments held its answers once for 7 s. Own times
were then 7.2 to 7.7 s behind the filming until the end, against 1.6 s without the stall.

**Cause.** A stall looks like a wait for a poll, and the longest wait never fell.

**Fix.** `poll_delay` forgets a wait when another ends over 10 s later. Polls are at most 10 s apart, so a real one's
wait is always among those kept. One is enough, because the capture clock goes by the frame that came soonest. In the
tester's run, own times were 1.7 s behind before the stall, 7.6 to 9.6 s for six segments, and then 1.9 s. None was
ahead. The 10 s that are assumed at the start remain, since they can only make events late.

**Options,** by reasoning. FFmpeg does not give out the playlist's target duration. The longest of the last few waits
could show a goal early: a few pauses within one segment's download would displace the real wait.

**Tests.** `poll_delay`, in `tests/ingest`. Its simulation has segments of 1 to 10 s, and stalls that move the polls'
phase.

## A download was left out of the period

**Found by** a later viewers' tester, a model. With 6 s segments that took 2 s to download, and that delay stated, own times were
1.55 s ahead for the whole run.

**Cause.** The wait between two pictures is the period of polling less the download. The tests had served each segment at once.

**Fix.** The period runs from the end of one wait to the end of the next. A wait under half as long as those on both sides of it is
a pause within the download. In the tester's run, own times are now 0.24 s or more behind.

**Not covered,** by reasoning. A download that pauses for over half as long as the wait is still counted short.

**Test.** `poll_delay.counts_the_download_between_two_waits_even_if_it_pauses`.

## Events 15 to 17 s late with slow downloads

A tester suspected this. We measured own times against filming for 55 s, from a start three segments behind.

| Segment, and its download | At first | Late by that much until | Then |
|---|---|---|---|
| 2 s, at once | 2.1 s late | | 1.9 s |
| 2 s, in 1.6 s | 12 to 13 s | 20 s into the video | 0.7 s from 36 s on |
| 4 s, in 3 s | 11 to 12 s | 36 s | 0.2 s from 48 s on |

It lasts while the backlog drains. Nothing then shows a frame's age, so 10 s are assumed for the backlog and up to 10 s for the poll. A smaller
guess could show a goal early, and late events break no promise. We left it, and the manual now says so.

## The polls are now our own

[Our HLS client](../hls-client.md) knows when it last saw a playlist without each segment, so it dates the segment by that, however long the download takes.
`poll_delay`, which guessed the polls from pauses between pictures, is gone. The simulation in `tests/ingest/playlist_follower_test.cpp` checks that no segment is dated late.

We measured as above, with one run of each. No own time was ahead, and no frame was lost.

| Segment, and its download | Usually late by | At worst |
|---|---|---|
| 2 s, at once | 0.9 s | 1.9 s |
| 2 s, with the server away for 15 s | 1.0 s | 1.0 s |
| 2 s, in 1.6 s | 1.5 s | 7.2 s |
| 4 s, in 3 s | 3.9 s | 3.9 s |
| 6 s, in 2 s | 2.9 s | 8.9 s |

The two high figures lasted for three segments. When a poll's phase gives a new lowest offset, the capture clock takes that for a backlog. We kept that rule,
because a packager that catches up after a stall looks the same.
