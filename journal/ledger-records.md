# Typed ledger records, and how the next features will be stored

## The problem

The ledger had two kinds of record, for sessions and for members. Each fix that needed to store something else borrowed a session's record under a key that no
session has, because its `reserved_version` already merged by maximum. That one field came to mean a version of the preferences, a segment number, an epoch of the
cluster map, and a serial number with a flag in its lowest bit. A reader could not tell which without knowing the key. A session's id likewise held the epoch of its
join in a field called `random_high`. A design review by a model found both.

## Options

| Option | Verdict |
|---|---|
| Functions that wrap the borrowed field | The field would still have four meanings in memory. Not built. |
| New records on the disk and the wire, with a migration | Digests cover a record's bytes. Old and new replicas would never agree during an upgrade, and every closed partition's summary would need rewriting. It would spend a change of format on no new ability. Not built. |
| **A type for each mark, and the old bytes** | Chosen. |

A *mark* is what a partition records about itself: `bill_mark`, `emptied_mark`, `receipt_horizon` and `delivery_mark`. Each has its own fields and its own merge, and a
partition keeps them apart from its sessions. Only `partition_mark.cpp` knows their keys and their stored form. The format is still 2.

`partition_mark_test.cpp` holds bytes and a digest that 28c9a5b's own code produced, and the released-data test has a cluster and a backup of that release.
A five-site cluster of it was also upgraded node by node under 20 viewers, with overlays in the picture. Both the totals and `delivered` were exact.

**A wrong guess.** I took every record under a reserved key for a mark. But 0.4.0 [let an operator revoke such a key](bugs/revoking-zeros-closed-a-shard.md). Dropping that
end would change the partition's digest, which is read as damage to the disk. So the horizon keeps one bit for it, and under the other keys it stays a session's record.

## Invariants

| Owner | Asserts |
|---|---|
| `append`, `pack` | Runs are in order, and do not overlap. |
| `partition` | A merge loses no impression and leaves the list in its one form. No sponsor's count goes below zero. An end is never undone, a reserved version never falls, and a bill is replaced only by a later one. |
| `merged` | Two marks have the same key, and so the same kind. |
| `lease_table` | A slot is where its group says. A round's receipts, leases and idle times line up with its records. |

Bytes from a peer or a disk are checked by the reader and refused, so none of these can be tripped from outside. The check of the whole list runs only where a merge has rebuilt it anyway.

## How the next features will be stored

This is the plan as it was made, so that all of it would fit one change, to format 3.

| Feature | Storage | New format |
|---|---|---|
| A member's limit on screens | The claim is passed to admission, as `max_sessions` is. | No |
| A session that is played on several screens | Lease rounds already tell the replicas when each session last fetched. They will also say how much it drew, and the answer will give the edge its share. This is kept in memory, like presence, since a few rounds rebuild it. | No |
| Sponsor packages, and no sponsor | A package, and "none", are indexes in the choice's sponsor field. A run already names the sponsor that was shown, apart from the choice. Turns of 30 s make 360 runs in three hours, at about 4 bytes each when packed. A cap counts from the join, which is in the session's token. | No |
| Viewing after the final bill | Each later bill has partitions of its own, under a fresh id from the sequence of match ids. The match's record lists them. Closing, totals, bills, backups and erasure then work unchanged, and a final partition is never reopened. Before a session's first write there, its edge reads the runs that it has on earlier bills, which cannot change, and leaves those out. | No |
| Which ads a session gets in a break | `session_control` gains a list by break. Each entry is chosen once, under a reservation as a change of preferences is, and the highest reservation wins. | Yes |
| Starts, quartiles and completions | The same entry has five bits for each of its ads, merged by OR, so none counts twice. An ad's receipt has a format byte of its own, and names the break, the ad and the bits. An ad's segment is not in `runs`. `billed_runs` copies the entries, and `bill_mark` and the summary count them. | Yes |
| Reach, by member and country | `session_control` gains the country, the first language, and a hash of the member that is keyed for the match. An erasure replaces the hash with a value that outranks it. | Yes |

A `placement` field in every run was weighed for ads. It would enlarge every round of every match, and a quartile is not a range of segments.

So format 3 only adds fields to `session_control` and `partition_mark`, which are absent unless used. Old data is then valid as it is, with the same digests. A new kind of
mark takes the next of the 252 free reserved keys. But 0.5.0 drops fields that it does not know, and would confirm a write that it has not kept. Two rules follow.
The origins must refuse a match that uses these fields until every edge reports a release that has them. And the number in the file's header must rise with the first
such release, so that an older one refuses the file.
