# Telling "cut off" from "down for everyone"

Slow disks on all three origins caused 102,920 moves in 26 s. The first guess was that an origin's loop blocks on
its disk, and stops sending heartbeats. It does not: blobs are written on other threads. Stopping only the three
etcd members of a79dc75 reproduced the cause. All three edges turned 503 together, between 1.2 and 1.6 s later.

An origin vouches for the feed only within 1 s of a linearizable read, and etcd cannot answer one while its log
waits for the disk. Edges are current for 700 ms more. An edge that was not current had one answer, "try the next
URL", and the next URL said the same.

| Option | Verdict |
|---|---|
| A longer lease at the origin | Any length is some disk's stall, and a cut-off origin would vouch for stale heads that long. |
| Beats say "I am alive but cannot read etcd" | An origin that is cut off together with a site says the same, and that site's viewers must move. It is also no help with every origin dead. |
| Ask other sites once the feed has lapsed | New connections take longer than the 700 ms in which the verdict is needed. |
| **Ask the four nearest sites all the time** | Chosen. No origin or disk has a part in it. |

Two sites may be cut off together, so a relay needs answers from two others (one, in a network of under five
sites). It costs a relay 20 small queries a second, and as many answers. `current()` keeps its strict meaning,
because a 404 depends on it.

Sites lose and regain the feed a few hundred milliseconds apart, so "I have it" counts only from a site that has had
it for 400 ms, in answer to a query sent 400 ms after ours lapsed. In the simulation (networks of 1 to 6 sites, four
seeds each), eight stalls in a row and the death of every origin cut nobody off. Two sites isolated with an origin
know it within 750 ms.

In a network of one site, the first version counted a site peer as an answer for as long as it was `alive`. A
machine that was cut off then changed its mind twice. Sending the same queries to site peers mended that.

The same reading showed why two dead origins made every site look down. A relay that heard no vouching origin sent
its reports only to its neighbour, which for the same reason dropped them. They now always go to the origins too.
