# Edges that join by themselves

## The problem

Adding an edge took `init --add` on the machine that holds every secret, a copy of keys, and `add`. An autoscaler can run only a script on the new host.

## Options

| Option | Verdict |
|---|---|
| Origins issue the keys | They would need the certificate authority's key, and every secret that edges have. No host holds all of those today, and origins face publishers. Not built. |
| Prepare fifty edges ahead, and put their keys in the token | Certificates name hosts, which are not known yet. The token would not be short-lived either. Not built. |
| **A small server in the operator's folder** | Chosen. It does what the three commands do. It is needed only at the moments of joining and leaving. |

The new host trusts no certificate yet, so the token is the trust in both directions. It holds a key that is never sent, and both messages are sealed with that. The answer also
uses an X25519 agreement, since tokens end up in launch templates, and one that leaked later would otherwise open a recorded answer.

A repeat must get the same edge, but a token must not fetch another host's keys by claiming its name. So a host stores a private key before it asks, and only that key gets its edge again.

## Fifty of them

A model ran a match day by the manual, in which fifty edges joined a cluster of five sites during a live match and then left. All were processes on one busy host. They served within 25 s, or a minute while the host's disk was stalling. They took
from 66 to 140 s to leave in four runs, because each removal waits for the one before. No viewer lost a segment. The day showed three faults that a test of three hosts had not:

| Fault | Mend |
|---|---|
| Prometheus had a list of nodes made from `cluster.json`. It never scraped the new edges, and a list made afresh would have raised `TouchlineNodeDown` for each that had left. | The origins serve the list, from the cluster map. A file that a timer rewrites would have needed the operator's folder on Prometheus's host. |
| Removed edges stayed in `cluster.json`. With two of them silent, `watch` waited 10 s to join, and `rehearse` sized its audience for them and reported 72 joins refused with room. | They leave the file, as removed origins do. An edge that `touchline up` started stays, since the file has its process id. |
| Fifty edges that all joined one site of five raised the network's limit from 7,635 viewers to 7,645. | None. The other four sites could not have taken more of that site's viewers. The manual had given just such an example, and now says to grow every site. |

## What is left

Settings and the map keep a line for every edge that has ever joined, because ids are never given out twice.
