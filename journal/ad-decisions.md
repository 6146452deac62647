# Agreeing on a session's ads

A session must have one pod for each break, whichever edges serve it, and a failover must cost the same whatever the ad server answered.
The first design, [a claim by each arriving edge](bugs/failover-changed-an-ad.md), did neither: [a hedge could erase a decision](bugs/hedge-erased-an-ad-decision.md), and [one lost site took down the rest](bugs/ad-decisions-turned-a-lost-site-into-an-outage.md).
The options that lost were judged by reading, and not built.

## The decision

| Option | Verdict |
|---|---|
| Keep the claims, but pace them and leave out the beacons | It ends the outage, and not the race. One register that merges by maximum cannot give consensus, since each write destroys what it should have read. |
| A write-once value for each break, with a round of Paxos only when no majority has one | It saves a round trip that nobody waits for. Replicas of 0.6.0 would drop the new field, so a rolling upgrade would lose every decision. |
| **Paxos on the old register, with one new field for the promise** | Chosen. Both fields merge by maximum, so the log, snapshots and repair need no change. A decision of 0.6.0 is one with a low ballot. |

Replicas refuse nothing. The proposer reads from their answers whether it was outbid. A ballot begins with the sum of the break's number and the server's revision, so a straggler cannot overwrite a later decision.
An edge settles a viewer's decision as soon as the server answers, and so waits for nothing at the break. Those who are still undecided get the house ads [on the strength of their leases](bugs/undecided-viewer-waited-for-the-replicas.md).
A viewer who arrives between breaks costs one call of a few dozen bytes to each replica. One who arrives in a break costs one or two flushes, or more if a rival outbids it.

The sessions of a shard share their calls, since [a call for each viewer overloaded the edges](bugs/undecided-viewers-overloaded-a-break.md).

While some replicas run 0.6.0 they forget promises, and the old race remains until they are upgraded.

## The beacons

| Option | Verdict |
|---|---|
| In the record, compressed | Signed URLs are mostly random, and repair would still resend them with every bucket that differs. |
| Only in the memory of the edge that asked | A lost site would lose all of its viewers' beacons. |
| In the replicas' memory | A rolling restart between the answer and the break would lose them all. |
| **In rows of their own on each replica's disk, which nothing repairs** | Chosen. |

They go once, on the bulk connection, at up to 32 Mbit/s from an edge, and the asking slows down to match. With answers of 31 KB and four other replicas, that is about 32 viewers a second.
Another edge fetches them when the first falls due, from its own disk if it is a replica. They are lost if none of the replicas that took them is still one, with its disk. The ad is then shown and billed all the same.
