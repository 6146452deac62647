# The old hosts of moved edges spoke for the real ones

**Found by** the tester of the operator's procedures, a model.

**How it showed.** Two edges of three were stopped and moved to new hosts. During a later match the old hosts booted, and their service started. Both logged that their disks had been rolled back, the match was reported lost, and its bill got 503 for good. The real edges had never stopped, and had every write.

**Cause.** A peer was known by its key alone, which a move does not change, and the newest call under a key took the link. So the old processes heard the real edges' stamps, took themselves for rolled back, and reported that under the real edges' ids. Release 0.6.0 lets them in too, but has no stamps.

**Fix.** A hello now names the address at which the sender's own settings put it. A node hangs up on a caller that names an address from which the map has moved that edge, and ends an open link with such a host at its next message. It then calls the map's address, and whoever answers there is the edge. That keeps an edge working whose host has a new address that its own settings lack. An address that the map has never had is let in as before, since a new host starts before `touchline add`.

| Option, by reading | Why not |
|---|---|
| The old process stops when it sees the move in a map | It must be let in to get that map, and takes the real edge's links meanwhile. It also cannot tell itself from a real edge with stale settings. |
| Compare the caller's source address with the map's | NAT, wildcard binds and hosts with several addresses make them differ for real edges. |
| Origins ignore the reports of a second process | The old host would still vote as a replica, and take the real edge's messages. |
| New keys at each move | Every other host with a higher id would need new keys. |
| Shut out origins' former addresses too | An edge whose map is out of date would refuse origins that have moved back, and could then get no newer map. The tester saw no harm from origins' old hosts. |

**Wrong at first.** On real processes, an edge with stale settings was left with no link to one origin. When both ends dial at once, the lower id leaves the other's call unanswered, since its own will win. Its own was now refused, so the other's waited out the handshake's 30 s. A node whose call fails now hangs up on the call that it had left waiting.

The tester of the fix, a model, then gave three edges DNS names in place of their addresses, and changed the map before their hosts' settings. Each edge refused the others' calls and called back, and was refused in turn.
Every join got 503. An edge that named a former address itself was then made to refuse nobody, which [lost impressions](stale-edge-heard-an-old-host.md). That entry has today's fix.

**Cost.** A hello has 8 more bytes, which 0.6.0 ignores. An edge that moves back to a former address has no links until `touchline add`. An edge with stale settings waits for a call back on each new link. Nothing was timed.

**What remains.** A node of 0.6.0 names no address and refuses none, so the old hosts should stay off until every node is upgraded. The map remembers an edge's last eight addresses. Old hosts whose maps know nothing of each other's moves can link with each other, but with no origin.

**Tests.** `MovedPeer.ItsOldHostIsNotHeardAndDoesNotTakeItsLink` and `MovedPeer.LinksWithItsOldHostEndWithTheMoveWhoeverDialled` fail without the fix. `MovedPeer.IsCalledBack…`, `MovedPeer.WithStaleSettings…` and `LinkPolicy.AnEdgesFormerAddressIsShutOutUntilItMovesBack` show who must still be let in.
