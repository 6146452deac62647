# One settings file, and ids that cannot drift

## The problem

Nodes, sites and shards refer to each other by small numbers, on the wire and on disk. Something has to give out
those numbers before there is a cluster to ask, and an operator has to be able to add a site years later.

## Options

| Option | Outcome |
|---|---|
| A file for each node | Not built. A thousand files that must agree on each other's addresses, with nothing to check that they do. |
| Ids hashed from names | Not built. Every table indexed by node would become a hash map, and a rename would be a new node. |
| **One file for all hosts, where an id is a place in the list** | Chosen. Appending changes no id. |

The danger in the third is quiet: delete a retired machine's section and every later node takes its neighbour's
identity. So the tools write each section's `id` too. It decides nothing, but a section that is not in the place
that it names is an error with a line number.

Each setting is one row of `settings_table.h`. The reader, the writer and the reference in `docs/settings.md` all
come from those rows, and a test fails if the manual differs.

## What trying it found

The file was saved again in 29 ways that editors and people produce. None was misread: 12 gave the expected
result and 17 were refused with the cause. One kind of refusal was our mistake. Names were limited to ASCII, which
refused a site called `zürich`. Names may now use any script, and draining such a site was run on a live cluster.

## Cores

An edge first took its default capacity from its thread count. With many edges on a host each has at least one
thread but may own a thirtieth of a core, so the default would have been thirty times too high. The settings now
give each edge its share of the cores as a fraction.

## etcd's certificate

One certificate serves all members, as server, peer and client, and the authority's key is thrown away once it
has signed. A key that can sign new members would otherwise sit on every host. The price is that a replacement
origin host must take over the old one's name.

## Whose data it is

Ids that are places in a list mean something only within one history. With the edges' folders kept and etcd founded again, the first new match
was match 1, as the old one had been: it showed the old impressions, and old session URLs played it.

| Option | Outcome |
|---|---|
| Put the store's id in the map, and have each part compare it with its own file | Four parts each need a state for "not known yet" and one for "changed", and an edge that is cut off still pushes its old records and its higher epoch to the others. |
| Put the id in the keys | Static and simple, but founding etcd again under the same keys goes unnoticed. |
| **Build a node's parts for one store, and fence at the three ways in: the folder, the mesh's hello and etcd's transactions** | Chosen. No part knows of ids. A change destroys the parts and builds them again in the same process. |

The price is that a node with an empty folder builds its parts twice, before it is healthy. The guard on etcd is one more comparison in each
transaction; nesting the transaction would have been tidier, but etcd sends a nested read through Raft as if it were a write.

The release a79dc75 wrote no ids. Its store is store 0, which keeps its place in etcd and its session key, so nothing is rewritten.
Only a cluster whose keys that release made may claim unlabelled data, and the length of its id shows that.

`ledger.db` and the saved feed carry the label inside as well, since people copy single files. Blobs need none: they are named by their hashes, and
only etcd says which of them matter.

What remains: three replaced origin machines look exactly like a first start, and found a new store. The edges then set their data aside.

## Stale files and late commands

An origin applied its file's addresses at every start, so an old file reverted a move. Not applying them would break editing the file and
restarting everything. A vote among the origins fails when all three files are stale. The map now remembers each node's former addresses, and a
file may bring only new ones.

For a late `drain`, requiring the map's epoch to be unchanged would refuse most honest commands, because handovers raise it twice a second. Each
machine records the epoch of the last command that named it. A command that changes nothing must record it too: otherwise an `undrain` of a machine
whose `drain` is still stuck somewhere protects nothing.

## Sites that share a host

Making the shard layout avoid hosts cannot help five sites on two hosts, and would move shards in existing clusters. `init` refuses by counting
sites on each host, which holds for every layout that later deaths can bring.
