# The rules of placement in 0.4.0

Which machine serves a viewer, when a viewer is moved, and which machine composites. [overload.md](../docs/overload.md) says what gives way when there is too
much to do. Names in `code` without a prefix are [tunables](../docs/overload.md#tunables).

## Capacity

`capacity` is the number of viewers that one machine admits. Without the setting, a machine takes 4,000 for each
core that it has (at least 100), or half of its spare file limit if that is less. A machine corrects that number from its last
three windows of 2 s, for all matches together.

| Figure | Meaning | Corrected when |
|---|---|---|
| Bound | The viewers that it can serve on time. Beyond it, viewers go to any machine that has been on time in all three windows and predicts 270 ms or less with them. | The slowest 1% waited over 300 ms in all three. Until none of the three is late, it falls to the load predicted to take 250 ms, but not below 100 viewers. It rises by at most 15% a window while they wait under 200 ms. |
| Join limit | Where joins stop. Normally the capacity. | [The measured limit](../docs/overload.md) is lower. |
| Reserve | Room for displaced viewers, as large again as the join limit. | |

## Joins

A join waits, and is refused after 500 ms, while the loop has other work, or while those who have just joined are more than the loop or the network
can serve at once. Then the machine that received it finds it a place:

1. **In its own site.** The join goes to the first machine that holds less than 1.02 times its share of the site's
   viewers. The owner of its combination comes first, so that most composites never travel. Then come those
   below the mean. Each combination has its own order among them, by rendezvous hashing, so its viewers stay together.
2. **In another site,** once its own is full, or is mostly running late while another has time in hand. Each join has its own order
   of sites, nearest first but shuffled: none is passed over for one more than twice as far.
3. **Anywhere with a slot,** on a machine that is running late, and last on one that lacks the feed. A site that is mostly
   late spreads its joins evenly over its machines.
4. **Nowhere:** 503, with `Retry-After` drawn from 2 to 8 s. The range widens, up to 30 s, as refusals come faster. When the network is full it is 8 to 30 s.

A machine whose network is full sends joins to another site only at the slow pace of optional moves, unless that site has measured its own limit. It may be behind the same link.

A machine that lacks the feed, or cannot reach the member's replicas, refuses the join within half a second. Its 503 lists
other sites' machines in `edges`, and the project's players go there at once. With every origin down, no join succeeds.

The machine that is asked for a slot decides, by its exact count. Gossip about load only says whom to ask, and makes a
refusal cost no message. Up to 16 times a second a machine also asks some that gossip calls full, so a slot that
has just been freed is found. A search asks at most 16 sites and takes at most 1.5 s. When a site peer does not
answer in 80 ms, or another site in its round trip plus 120 ms, the next candidate is asked as well.

A viewer's fallback URLs are the other replicas of its session, which are scattered over about a dozen sites.

## Moves

A move is a 307 between two segments. Each is counted in `touchline_moves_total` by its reason.

| Reason | Who | When |
|---|---|---|
| `displaced` | Viewers who turned up with no slot, as after a fault | They are served at once, from the reserve. Those over the bound move straight on to the nearest room, which is reserved first. With no room anywhere they stay until there is some. |
| `drain` | Everyone | The machine is drained. If all others are full, they go into the reserve. |
| `late` | The rarest combinations first | The machine is over its bound, and another can take them and stay on time. At most 2% go each second, and they leave the site only if no machine there can. |
| `homeward` | Viewers outside their nearest site, or on a machine with more than its share | No machine has been lost for 35 s, nor come back for 15 s. |

Nobody is moved to make room for someone else. The last two reasons apply only to a viewer who has been in one
place for 30 s, and a machine takes in a thirtieth of its capacity a second for them, up to 95% of its bound.
A viewer who has joined is never refused: a machine whose reserve is used up redirects newcomers if
it knows of a slot, and otherwise serves them too. Nobody is sent on like that twice for one segment.

Two kinds of trouble move nobody:

- **It is the same everywhere.** When the origins are slow or down and other sites lack the feed too, edges keep holding
  requests and answer 204.
- **Only the viewer can see it.** A viewer who left a machine that stayed healthy is not sent back to that site for 15 minutes.

Stock players forget redirects, so only a drain moves them. Enough of them can keep a machine over capacity.

## Compositing

Every composite has one deadline, 1.8 s after its base reached the site. The compositing threads take the earliest
deadline first and, within it, the combination with the most viewers. What cannot finish in time is refused at once, and its
viewers get the plain segment. A combination counts for more with each segment that it misses, so the same viewers do not
go plain for the whole match.

| Case | Deadline |
|---|---|
| A backlog, after a stalled encoder | 250 ms sooner for each segment still to come, since a viewer fetches them in turn |
| A viewer who asks near the deadline | At least 150 ms away |
| A segment over 2.3 s old | 500 ms away. It goes after all live work, and only 250 ms of such work is queued. |
| A session that causes over two composites a segment | It gets only spare time, at most a fifth of a thread |

Each combination has an owner in the site, which renders it for all the site's machines. A large composite is rendered on
each machine that wants it instead, when that is quicker than sending it at 1 Gbit/s.

| The owner is | Then |
|---|---|
| Silent for 150 ms, or up to 700 ms on a busy host | Its work goes to the others until it is heard again |
| Four times slower than the site's median | It is ejected for about 10 s, by every machine including itself. At most a tenth of a site is. |
| Merely late, or it refuses | An idle machine renders the composite too. Such hedges are at most a tenth of all work. |

## Trying it

    touchline rehearse scenarios/cascade.toml --sites 8 --machines 3 --capacity 680 --density 0.4 --cost 100
    touchline rehearse scenarios/overload.toml --sites 8 --machines 3 --capacity 1700 --density 0.25

Both are sized for 8 cores. `experiments/placement` runs placement on 1,000 simulated machines, beside [the designs that it replaced](bounded-loads.md).
