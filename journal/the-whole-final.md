# The whole final, HD and dense edges, asked again

## The questions

They were written down before any machine was borrowed. One machine cannot answer them: on loopback a sender's core does its receivers' share of TCP,
nothing is lost or delayed, and the viewers of even five full edges need more cores than it has.

1. What does one core carry in HD across a network, does `touchline plan` predict it, and is a site's loss survived at that load?
   [The first answer](hd-and-dense-edges-over-a-network.md#hd) had a few late segments as the silent site returned, and no record to trace them by.
2. Do edges with 12,000 viewers of 4 KB stand-ins keep every promise through the join burst and a silent site? The first answer was no, and [its trap in admission](bugs/joins-made-viewers-look-dear.md) has been mended since.
3. Does the whole final keep every promise, with two thirds stock players, while two neighbouring sites and the leading origin are silent? The scenario is `bench/many_hosts/whole_final.toml`.
   It needs no wrong answer, exact totals, a good share of 99.99%, and a headline within 300 ms or within 15% of the control's.

The control is the lean server, on the same machines with the same audience. The first two questions need five sites, which is 29 VMs. The third begins on those VMs too,
grows to a quarter and then to the whole, and stops at the first size that fails.

A second borrowing asks whether the fixes that followed the first make the small final clean, and takes a profile of a dense edge as the displaced arrive.
It grows to a quarter if the small final is clean, to find what needs sites of 25 while there is time to mend it.

A third asks whether the quarter is clean after its own two fixes, and how fast a starved host's window must be kept.
A fourth tries [a change for stolen time](bugs/stolen-time.md) on every other edge. It needs 90 VMs, since only two or three of those lose half of their time.
