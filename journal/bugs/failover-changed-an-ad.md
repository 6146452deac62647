# A failover changed an ad half way

An edge showed an ad server's decision as soon as it had it, and stored it afterwards. The next edge waited 300 ms for the replicas, and then showed the house ads. So an ad changed if the write
had not landed, or if the replicas were slow. A decision on a minority was worse: one edge missed it, repair spread it, and a later edge found it. A segment that was watched twice then counted for the wrong ad.

## Cause

"There is no decision" was read but never written, so nothing made it stay true.

## Options

| Option | Verdict |
|---|---|
| Show a decision only once it is stored | Needed, but not enough: a write whose answer was lost still turns up later. |
| Store "house ads" when the break begins | Every undecided viewer would write at one moment, with video waiting. Not built. |
| Let the latest decision win | An edge that the viewer has left may be the last to hear from the ad server. Not built. |
| **Claim the decision: read it, and write it back under a later date** | Chosen. Whatever the last edge still sends is outranked. It costs a flush for each arrival, and only in a match with an ad server. |

Until its claim is confirmed, an edge shows no ad. It holds a segment of the break for up to half of promise 4's time, and then sends the match with no receipt. Outside a break, video no longer waits at all.
An edge claims again after a gap in the viewer's pictures. One that serves only the sound claims once in each break.

## Evidence

`ad_failover_test.cpp` moves a viewer among six edges with the real replicas, after cutting the first edge off from most of them as its decision arrives. Its third seed caught a mistake in my fix: a record that held
only a claim counted as empty, and was never stored. With 160 ms more each way between sites, the old wait of 300 ms fails, and the new one passes.

This is not full consensus, since a read promises nothing. Two edges that serve one viewer's picture within the same round trip, just as its decision arrives, could still differ. No run has shown that.
