# A key for each pair of nodes

## The problem

In a79dc75 every host had the same `keys` folder. An edge, which faces the internet, held the operator's and the
publisher's tokens and etcd's key. One pre-shared key protected all links and a node stated its own id, so any node
could pose as an origin, and a removed machine could still connect. No secret could have two values, so changing one
split the cluster until every node had restarted.

## Options for the links

| Design | Verdict |
|---|---|
| A certificate for each node, under the cluster's authority | The usual answer. It adds two signatures and their checks to every handshake, and a link would then depend on the host's clock. Not built. |
| One key for each role | Edges could still pass for each other, and removing one would mean new keys for all. Not built. |
| A random key for each pair | Adding a machine changes the files of every other. Not built. |
| A derived key for each pair | Chosen. The handshake is the same as before. |

The key between a and b, where a is the lower id, is derived from a's own key. So a node can work out its key for any
machine that is added later, and is given a list for the earlier ones: 64 KB of hex at the thousandth node. These were
compared by reasoning, and not measured.

## Rotation

Two steps are not enough. If a node starts to sign with the new session key as soon as it has it, a viewer who fails
over to a node that has not is refused. So every node first accepts the new value, and only then does any use it. Each
node reports the generation of its keys, and the command reads that before the next step.

Retiring a key also has to close the links that were opened under it, which otherwise last for as long as they are busy.

## What it does not do

Edges relay seals and the cluster map to each other, so a link's role cannot vouch for those. That needs the origins to
sign them, and is not built.
