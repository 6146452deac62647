# An encoder's own tracks were dropped for arriving over 1.5 s after its first

**Found by** the ingest tester, a model, and the clients tester, a model.

**How it showed.** `touchline ingest` with 6 s segments, on an uplink that was half empty, published a whole match
with one rendition and no sound, and exited 0. At a round trip of 100 ms it lost four of eight commentaries. A stall
of 2 s between a segment's files lost that segment's sound and lower renditions.

**Cause.** Arrival time decided two things that the encoder knows. A track joined the ladder only if its least transit
time was within 1.5 s of the leader's, even when one master playlist named both. And a segment was sealed 1.5 s after
its first track. `ingest` sends one file at a time, so the last track is always later by all the uploads before it.

**Fix.** `ingest` sends `Touchline-In-Order: 1`, which says that the folder is its own and that nothing is overtaken
or lost. Its tracks then belong together by their folder, and `Touchline-Init` names each segment's track. One is
given up only when a later segment has come, when another encoder waits and this one has stopped, or after 30 s. For
other encoders a shared master playlist decides, provided that the two runs lived at the same time and no other run
with either's path did. Otherwise they must keep step as before, which keeps a restarted ffmpeg's dead runs out of its
new ladder.

`ingest` also sends only the first and last versions of each playlist, which halves its round trips.

**Options,** by reasoning. Sending the top rung last would let a lower one take the lead. A wait that grows with the
segment's length would still lose to a stall. Giving up once the encoder counts as stopped would lose sound in every
outage of over 4.5 s. The price of 30 s is that a segment whose encoder died between its files is left out if the
match is ended within that time.

**Tests.** `Ladder.InOrder…`, four tests, and `Ladder.TheMasterPlaylistOutranksTheTimeOfArrival`.
