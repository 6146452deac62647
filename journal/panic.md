# When many peers look slow, an edge believes none of it

## The problem

In the run that collapsed at 1.2 million viewers, standby alarms went from 2 to 34 a second at each edge within four seconds, and hedges from 4 to 45. No machine had failed. Each edge
judged each peer alone, and every verdict of "silent" moved viewers, which cost the packets whose lack had caused the silence.

## The signal

The *common gap* is the longest gap between keepalives that over a third of an edge's peers, in at least four sites, have had in the last 2 to 4 s. A silence that is still going on counts as a gap.
One of over 2 s does not: that peer is gone, and says nothing of the network's speed. Panic begins at a common gap of 400 ms, and ends after 4 s below that.

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| A third of the peers in three sites | Two lost sites and one hiccup would be enough, at just the moment when the survivors are busiest and failover is needed. |
| Count only peers that were late and came back, since those are proven false alarms | It learns only afterwards. When every link stalls at once, all the alarms would have gone off first. |
| Count the peers that are past their own alarm's time | That time is learnt from recurring gaps. In a collapse it grows, so panic would end while the network was still slow. |
| Add timeouts of rounds, searches and composites | Each comes only when there is such work, and each would need a weight. Keepalives come at a known rate, whatever else happens. |

A network of three sites cannot tell "one site lost and the other busy" from "everything slow", so it never panics.

## What a panic does

No standby alarm goes off, `hedge=1` is told to stay, and nobody is redirected for a lease. A viewer with no lease gets plain video when its segment is due. An edge that lacks the feed goes on sending keepalives.
[The ledger slows down](constant-work.md). A player that cannot reach its edge says `hedge=2`, and is served.

Short of a panic, the common gap still counts. An alarm, and the serving of a hedge, wait for 1.7 times that gap. So when every link stalls at once, the threshold grows as fast as the silence, and no alarm comes in the 400 ms before the panic.

The price is a real failure during a panic. In a simulation, every link's delay rose by 700 ms at the moment when one site of five went silent. Before, no viewer lost an overlay. Now 24 segments were plain among 60 viewers, since the lost site's left only at their deadline. None was late.
Waiting for leases as long as in calm times made that 12, but lets video be late when leases do not come.
