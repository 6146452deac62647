# A segment that came 0.5 s late left some viewers with no video for 8 s

**Found by** the model that checked a record of clients' requests on full links.

**How it showed.** One of three full sites had been lost. One upload was then 0.5 s late, and four seated viewers got only 204 for 4 to 8 s. 0.6.0 did the same.

**Cause.** A viewer whose segment was 2.3 s old was given up, and got what was spare. The links had a twentieth to spare, and the viewer nearest the live edge got all of that until it had caught up.

**Fix.** If everyone has a seat, a viewer keeps its turn for one more period, since the bursts soon make up an overrun. One who is up to four segments late gets one segment for each turn, after those who are on time.
An overfull edge still gives viewers up early, since it has no time in which they could catch up.

The tester's script then had a longest gap of 3.0 s. In the simulation of two sites that are lost together, 12 seeds had 41 late segments, where they had 55.

**Wrong guess.** That the second part would be enough. The tester's script still had a gap of 8.5 s, because nothing is spare until the others' overrun has gone.

**Test.** `seats.those_who_are_a_little_late_keep_pace_while_others_catch_up`.
