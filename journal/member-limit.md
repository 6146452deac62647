# Five sessions a member, with no leader

## The problem

A join wrote nothing, and a session did not know who had joined. On a79dc75, with 12 segments published, one token
joined 20 times and had all 240 receipts confirmed. The same token could take every slot of an edge.

The limit has to hold across sites, with two of them down, at 60,000 joins a second, and add nothing to a segment's
path. It must not lock out a household that reloads a page. A confirmed impression can never be taken back, so any
excess has to be refused first.

"Five at a time" needed a meaning that a loop of join, acknowledge and leave cannot get round. We took time to be the
segment number: no segment counts more than five times for one member.

## Options

| Design | Verdict |
|---|---|
| Count at each edge, or gossip counts | Five a site, or a window of seconds. The abuse took 2 s. Not built. |
| Put all of a member's sessions in one shard, and count at each acknowledgement | Exact and simple. But a shard's replicas are its viewers' machine and fallbacks, so viewers would be served far from home. Not built. |
| A compare-and-set in etcd | 60,000 writes a second, and joins would stop with the origins. Not built. |
| Paxos on a register of five slots | Two round trips for every join, and a household's devices that join together retry against each other. Not built. |
| 429 at the sixth join | A closed tab looks alive for 30 s, so six reloads lock the member out. Not built. |
| Add to a set at a majority, read it back, and end the surplus | Chosen. |

The set needs no agreement on who is ended. Among any sessions that earn for one segment, the last to be added reads all
the others. It leaves at most four of them open, and starts earning after whatever the rest have earned. So the choice
of victim is free to be a guess, and can use a clock.

## Measurements

`MemberLimit.NoSegmentCountsMoreThanFiveTimesHoweverJoinsInterleave`, widened to 600 members. Each joins 30 times at
random sites of seven, 0 to 300 ms apart, and acknowledges all that it can at once. Each variant is a one-line change
to `member_admission.cpp`.

| Variant | Segments over the limit | Worst count | Impressions counted (the limit allows 26,735) |
|---|---|---|---|
| As built | 0 of 4,838 | 5 | 21,516 |
| The new session ignores what the ended one earned | 3,116 of 4,838 | 30 | 75,649 |
| No second read | 0 of 4,999 | 5 | 23,081 |
| A second read only when over the limit | 0 of 4,868 | 5 | 22,548 |

So ending the oldest session does little by itself: the successor has to start where it stopped.

I expected the variants without the second read to fail, and the simulation never caught them. On paper they can: an
answer to the write shows only what reached that replica earlier, so of two joins just one is sure to see the other, and
up to nine can each see fewer than five. That takes replicas that order the joins differently, which this simulated
network seldom does. The read stays, since the proof needs it, and a member's first session skips it. `SimultaneousJoins` now has such a network.

With real processes (3 sites of 1, on a busy host), the 20 joins above now earn 30. A first join took 1 ms, as before,
and one that ends a session 55 to 63 ms, nearly all of it the wait to share a flush. The cost at 60,000 joins a second
has not been measured. By count it is five requests and five replies a join, and a join now [waits for a flush](bugs/member-limit-trusted-too-few.md).

## What changed on the way

- **Fixed windows.** The first idea gave each session a range of segments and refused nothing at the replicas. The ended
  session's edge learns of the end up to 3 s late, so the successor would have lost that much, and the newest segment
  even if nobody had earned it. Asking the ended session's replicas what it earned loses nothing.
- **Refused, yet counted.** An acknowledgement can reach one replica before the end and the others after it. It gets 403,
  and repair then spreads it: 141 of the 21,516 above. So the end listens to every replica. At first, if one stayed silent, the
  successor skipped all segments that existed. That cost a sponsor up to six shown segments at every such join, to guard against a
  receipt that only the silent replica held. The rule was removed for that, and [had to come back](bugs/member-limit-trusted-too-few.md).
- **Tombstones.** A grow-only record would grow with every join of an abuser. Ended sessions are simply removed. Repair
  can bring one back, and the next join ends it again.
- **Who is still watching.** "Oldest first" would end the television when a phone reloads five times. Impressions do not
  tell, since stock players acknowledge nothing. We took a lease to mean watching, and that was wrong: an abandoned session keeps its
  lease for 30 s, so the television was still the one to end. Each round now has a byte a session, for the time since its last request.
  Replicas keep the last 3 s of rounds as raw bytes, and search only when asked. Rounds alone are up to 2 s old, and say nothing of a session that has
  just joined, so the replica that serves the viewer answers from its own table. The time since the last request is not enough either:
  a television between two segments has been idle for longer than four sessions that a phone opened in the last second. So a session that has kept on fetching comes last.
- **Links.** With members spread over all 4,000 shards, every edge would need a link to every other. They use 64 shards,
  chosen from the count that the match was created with, so adding machines moves nobody's record. That was still
  [too many links](level-mesh.md).
