# A million revocations, and a map that travels as differences

## The problem

Revoked members were a list in the cluster map. Each change sent the whole map to every edge, about 160 KB to each of 1,000, so the list was held to 5,000.
The 5,001st member could not be shut out.

The list's place in the map gave it four things that any other design had to keep:
- A change is ordered by `?after=EPOCH`.
- An edge that is current has every revocation, since heartbeats name the epoch.
- A backup has them all.
- After a restore, one surviving disk brings back the later ones.

## Options, by reading

| Design | Verdict |
|---|---|
| A key in etcd for each member, with a feed of its own | A million keys for each origin's start and each backup, and a second kind of position in every heartbeat. Not built. |
| 1,024 buckets by the member's hash | A request for 10,000 members would rewrite every bucket, which is more than one transaction takes. Not built. |
| Entries that expire with the member's tokens | The cluster does not know when the sign-in stops issuing them. Not built. |
| Pages in the origins' store of blobs | A lost page would stop every node, and would not share its fate with the map. Not built. |
| **New entries go into the map, and leave it for pages that the map names by hash** | Chosen. |

The map is the head of a log. Once it has 1,000 entries, the next map moves up to 10,000 into a page, in the same etcd transaction. Two rules keep the rest simple:
- **A node adopts a map only with all its pages.** So nothing that rests on the epoch had to change.
- **Pages are a grow-only set,** and the later entry of a member wins. So a restore needs only the union of all nodes' pages. Edges report ids, and an origin fetches the pages.

A page is a function of the map before it, so a node that has that map makes the page itself, and nothing is sent. The map no longer drops lifted entries, which removed
[the rules for putting those back](bugs/restore-dropped-revocations-of-a-full-list.md).

Release 0.5.0 would ignore pages, and so let their members in. No first page is made until every node reports the feature. Until then the map holds up to 25,000 entries.

## Differences

A new map is pushed as a Zstandard frame whose prefix is the map before it. The frame's checksum shows if the receiver has other bytes, and it then asks for the whole map, as
one that missed an epoch does. A node of release 0.5.0 ignores the frame and asks too, about 120 ms later.

A difference by fields was the other option. It would need code for each field of the map, and a forgotten one would be a wrong map at every edge.

In simulation, with a map of over 150 KB, a drain and a revocation together cost each edge under 400 bytes.

## Measured

Three sites of one edge, on a VM that was busy with other work. Each figure is from one run, so take the times as upper bounds.

| With a million members | |
|---|---|
| Revoking them from a file | 16 s, and 23 s in another run |
| Revoking or restoring one more | 0.7 s, most of it to rewrite the operator's copy |
| Memory | 80 MiB more at an edge, and 105 at an origin |
| A node's disk | 21 MB |
| An edge's restart, to its first 403. With an empty disk | 0.46 s. 0.44 s. Both gave only 503 before that. |
| A backup | 1.0 s |

## What remains

Pages are never merged, so the log grows by 21 bytes with each change, even one that repeats or undoes another.

## Other things that grow with the square of the network, by reading

- Each edge still parses and indexes the whole map for each epoch, and saves it at most every 3 s.
- A relay's heartbeats carry the notes of its whole site, so their bytes grow with the square of a site, and not of the network.
- Revoked sessions stay in the map, up to 5,000. They are only a copy, for edges that cannot reach the replicas.
