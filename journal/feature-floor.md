# A stored floor of features

## The problem

A node of an earlier release misreads some of what a later one stores or sends. Release 0.6.0 worked out what every node could read from the reports that an origin had heard since it started.
So [silence looked like an old release](bugs/absent-edge-blocked-features.md), and nothing stopped [an old node from starting later](bugs/old-edge-served-in-the-clear.md).

## Options

All but the last were judged by reading.

| Option | Verdict |
|---|---|
| Store each node's features in the map | An edge that died before an upgrade would still block everything, and an old image could still start. |
| Refuse a subscriber that lacks a feature which some match uses | Sessions, URLs and revocations have features too, and each would need its own check. |
| Raise the floor only when a feature is first used | It would allow going back for longer. But edges use features by themselves, and cannot write the map. |
| **Raise it once every node that is present has reported, and refuse links below it** | Chosen. |

A new or restored store starts with its release's floor, so it waits for nobody. Protection needs a key as well as a release, so it always waits for reports, and a hello states only the release.

## What it costs

- A node cannot go back to an earlier release once the floor has risen.
- The map in etcd, and so in a backup, [cannot be read by 0.6.0](bugs/refused-origin-wrote-the-map.md).
- A hello is 8 bytes longer. Earlier releases ignore them.

## Wrong guesses

- The first design left out every dead edge. In a partition during an upgrade, one upgraded edge would then have shut out all the others. The floor now stands still while over half are away.
- A map with no floor was at first to mean no features. An edge that is upgraded before its origins would then have dropped tokens' countries. Taking it for the features of 0.6.0 [was wrong too](bugs/early-edge-guessed-features.md), so the edge goes by what those origins announce.
- The hellos of 0.5.0 and 0.6.0 are the same, so neither is refused until the floor has a feature of 0.7.0.
