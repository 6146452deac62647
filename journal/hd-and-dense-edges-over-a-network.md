# HD, and ten times the viewers an edge, across a network

## The questions

Both were written down before any machine was borrowed. One machine cannot answer them, for two reasons. On loopback a sender's core also does its receivers' share of TCP,
and nothing is ever lost or delayed. And the viewers of five full edges need more cores than the machine has left.

1. What does one core carry in HD across a network, and does `touchline plan` predict it? Is a site's loss survived at that load? The scenario is `bench/many_hosts/hd_silent.toml`.
2. Do edges with 12,000 viewers of 4 KB stand-ins keep every promise through the join burst and a silent site? The scenario is `bench/many_hosts/dense_silent.toml`.

The smallest network that promises to survive a lost site with room to spare has five sites. The first question needs one edge in each, and the second two, so that a site has a relay.
The control is the lean server, on the same machines with the same audience.
