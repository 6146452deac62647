# Adding, moving and removing origins

Up to 0.5.0, the origins and etcd's members were whatever each host's settings file said. An origin could be replaced only by a host that took
its name. Going from one region to three needed a backup and a restore, which stop every edge and void every session.

## Who says who votes

| Option | Outcome |
|---|---|
| Each host's settings, as before | Every change needs a restart of every origin machine. A removed member with an old file would add itself again, since that is how an emptied one returns. |
| etcd's own list of members | A member that is returning drops out of it, and one that has yet to start has no name or client URL. The status could not show either as down. |
| **The cluster map** | Chosen. It already carries the edges' changes in order. A member joins only if the map lists it, and every origin takes the members of removed origins out of etcd. |

A member that starts without a quorum cannot read the map, and that is when the list matters most. So the origin beside it saves the map's origins
in its data folder. The settings serve only when that copy is missing, and to found a new etcd. That is why `remove` also marks them.

An added origin counts for nothing until it has been heard. Otherwise a machine that never starts would raise the majority from two to three.
Only `add` adds one. An origin's own settings can add an edge, but that would have passed the check that every node has this release.

## What can go wrong in etcd

- **A new voter counts before it runs.** With one of three dead, adding a fourth leaves two of four, and no quorum to undo it. So a new member first
  checks that the working ones are a majority without it, and `remove` lets a lost origin go first, down to two.
- **Two members that join at once.** etcd refuses to start if the members have changed since it was added. With three origins that could not
  happen, since two members away leave no quorum. With five, it is what a returning region does. Members now take turns by a key in etcd.
  At first they took none while etcd held no map, because only an etcd that has never been written counts as new. Then five were founded: three formed a quorum,
  the other two saw it and joined at once, and one exited. The key now counts its own writes, so a new etcd is still known.
- **Two origins that are removed at once.** Each `remove` listed the origins that would stay, and then waited for the other's victim to be healthy. It now reads the map at each poll.
- **The certificate names every host,** and 0.5.0 threw its authority's key away. etcd 3.4 always checks the name of the peer that it dials, and reads its
  authorities only at the start. So each new host would have cost three rounds of restarts. The operator's folder now keeps that key. It already held
  etcd's own key, so it opens nothing more. An older cluster needs one rotation.

## The standby

A replacement puts two of four origins in one region, for as long as the archive takes to copy.

| Option | Outcome |
|---|---|
| Refuse half, and remove first | Two origins survive no loss at all, for just as long. |
| Keep the new member out of etcd until `remove` | The old one would go before the new one had been seen to work, and etcd would be a member short while it caught up. |
| Store each origin's step in the map | Going from five origins to four, a restore and `init` would each have to set it. |
| **Derive the votes from the map** | Chosen. The newest origin of a region with half has none, and its member is an etcd learner. There is never more than one, which is all that etcd 3.4 allows. |

The learner is promoted before its predecessor is removed. The other order would leave two voters for a moment, and so expose two regions where this exposes one.
etcd has no way to make both changes in one write.

## A power loss with one machine away

After a reboot, a log cannot be told from a restored copy, so members [compare logs](etcd-members.md#the-rolled-back-member-again) before they vote. Of three,
a confirmed write may be in only two logs. If one is rolled back and the other is away, the write is in none that can be seen, so all three must be present.

Of five, it is in three logs. With one rolled back and one away, one is left. So four members now go on by themselves, and only the three newest start.
`etcd_startup_test.cpp` tries every placing of such a write. A power loss with two of five away, or with one of three, still waits for `recover trust-disk`.
