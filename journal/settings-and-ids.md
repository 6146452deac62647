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
