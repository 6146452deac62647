# One number for the protocol

## The problem

Up to 0.7.0, nodes of different releases shared a match. [A stored floor of features](feature-floor.md) said what all of them understood, and every request that
had been added since 0.5.0 asked it first. There were thirteen features, and some fifty places that checked one or served an old node in another way.

The redesign after [the collapse](why-it-collapsed.md) changes nearly every message between edges. To keep rolling upgrades, each new message would have needed the old one beside it, and the old ones are what collapsed.

## Options

The first two were judged by reading.

| Option | Verdict |
|---|---|
| More features, with both forms of each message | Twice the code where it is hardest to test, and a mixed cluster would still collapse. |
| Roll from the previous release only | The same, for this release. |
| **One number. Nodes that differ refuse each other.** | An upgrade across numbers stops service, so it must fall between matches. Within a number it still rolls. |

## What had to stay

**etcd does not go through the mesh.** An origin that has no links can still write the map, and would declare dead every edge that it cannot hear. The floor had kept old origins out by a value that every
transaction is conditional on. The number now stands in the same field, above the bits that 0.7.0 used, so 0.7.0 is refused by its own code.

**The first design raised that fence when a new origin started.** Reading it through showed the danger: a package is installed, one origin crashes and comes back new, and it locks the two
old ones out of a live match. So an origin now leaves an earlier protocol's map alone until it hears over half of the origins on its own.

**`protection` was never about a release.** It said that a node has the keys that wrap content keys, which a folder of keys from 0.5.0 lacks. That one fact is still reported and recorded (`admin/key_readiness.h`).

Tokens are still written in the lowest format that holds them. That began as a kindness to 0.5.0, but it keeps URLs short.

## The upgrade, on real processes

Five sites of two edges ran 0.7.0, with one ended match and one live. The programs were then replaced in place. This was played once.

| Step | What happened |
|---|---|
| 0.7.0's `restart`, by mistake | It restarted one origin and gave up waiting for it. The match went on, and 40 s later every edge was still in service. That origin's log and status named the protocols. |
| 0.8.0's `restart` | Refused, naming the live match |
| With `--force` | Complete in 9 s. Both matches had their segments and their totals (4 and 5), the encoder carried on, and a new viewer's two impressions were added. |
| `restart` again | It rolled. |

0.7.0 hangs up on a hello that it does not know, and logs that, but does not answer. So a new node learns of an old one only when the old one calls.

## What removing the gates showed

The tests' origins had stored no floor, so one test had been checking 0.6.0's form of an init that starts late, and not the one that a new cluster stores.
