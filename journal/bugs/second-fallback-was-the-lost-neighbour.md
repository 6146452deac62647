# A stock player's second fallback was the other lost site

**How it showed.** In [a small final](../the-whole-final.md) on eight sites, 90 segments were late, by about 0.1 s, as two neighbouring sites went silent. All were stock players'.
In 71 of the 77 that were printed, the player had timed out at its own edge, then at a first fallback whose VM was short of processor, and then at the silent neighbour.
A stock player has time for two such waits, and not three.

**The cause** had two parts. A join kept a neighbouring site out of first place by swapping it with the next, so the neighbour came second. And the fallback that took its place
then stood first for two of the machine's four shards. That edge had 532 viewers, and 1,350 more came to it in 2 s.

**Options.** The share is what stock players may fill of an edge, on 40 sites of one.

| Option | Result |
|---|---|
| Put neighbours last | It gathers second fallbacks on fewer edges, and the share fell under the 66% that a test requires. |
| Also let sessions take turns at every place that the shard map does not fix | Kept. No fallback stands first for more than a third of a machine's viewers, unless two are its neighbours. |
| Draw the whole order for each session | Not built. The map already spreads first fallbacks evenly. |

By `touchline plan`, the share for stock players went from 55% to 57% on 40 sites of 25, and from 52% to 50% on six sites of three. Working out all 1,000 edges' shares takes 5 ms.

The next small final had none late. It had twelve sites, other VMs and other fixes too, so it does not show what this change gains alone.
