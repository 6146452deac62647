# Admission by arithmetic

The controller of 28c9a5b inferred an edge's capacity from how its viewers behaved. [Five seeded cases](what-should-fit.md) showed it sending plain, refusing joins or
running late where the work fits. It is replaced by three parts, and [the manual](../docs/overload.md) gives their arithmetic.

| Part | What it knows |
|---|---|
| `processor_budget` | The loop times each class of its work. Viewers pay for reads, writes and compositing. Callers pay for handshakes and spare-time work. Both share the peers' messages in proportion. |
| `link_budget` | A stated rate, reservations against it, and one correction |
| `failover_reserve` | The share of an edge that joins may fill, from the routes that players are really given |

## The room for a lost site

| Option | Share, for 6 sites of 3 | For 40 sites of 25 | Result |
|---|---|---|---|
| Assume that viewers spread evenly, as 28c9a5b did | 67% | 95% | One lost site of 40 overfills its fallbacks |
| Keep room for all whom the shard map sends | 52% | 55% | Safe. But it admitted a fifth fewer on small networks, and failed about 30 simulated cases that ask for the old numbers. |
| **Keep that room only for stock players, and send the others on** | 52 to 67% | 55 to 95% | Chosen |

A viewer who can be moved was already relocated, but only to an edge under its join limit. A full network has none, so those viewers stayed and were late.
Edges now also report what is left of their reserve, and an edge that is beyond its own sends displaced viewers there.

Edges are not equally exposed. Giving all the share of the most exposed one would be simplest, and would waste the others. So all start from the mean exposure, and an
exposed edge gives up the difference. The class asserts that no loss then overfills any edge, and a test follows every pair of lost sites by brute force.

Displaced stock players also bring a handshake each, and the processor's limit leaves time for those. Charging a handshake to every displaced viewer would halve the limit
for small segments over HTTPS, although Touchline's own players already hold a connection to their fallback.

## Plain only where it saves time

A plain segment takes as long to write as any other. So the edge compares what it times for writing with all else that a viewer costs, compositing included, and sends
plain for want of processor only if the rest is larger. Three places had assumed that plain always helps. The last showed as one plain segment in 30,000:
a newcomer's first segment counted as old, and old segments went plain at once on any edge whose burst took over 350 ms.

A join used to be refused after waiting 500 ms, which an HD burst alone exceeds. It now waits for the burst as well.

## What was not deleted

The estimates of a link were to go once its rate is stated. They stay as the correction, and so does the gossip among edges that may share a bottleneck, because a link with no stated rate
must do no worse than before. A correction that waits for late viewers cannot match them there. While a stated rate holds, none of them feeds admission.

Two gates were rewritten in terms of timed costs, and both were put back.

- **Holding joins while recent joiners' timed cost exceeds a limit.** The simulated crowds needed 150 ms. A real rush over HTTPS then had 477 refusals, where the old gate had none.
  A refusal is dearer than it looks, since the caller has paid for its handshake and will dial again.
- **Sizing the accept queue by a handshake's cost.** It would have been a tenth as long over HTTPS, which is the wrong way for a lost site's viewers. It was not played.

## The simulated rush did not fit

With handshakes timed apart, two of three seeds still had failed joins. No gate refused them. That rig gave each edge one shard, so most standbys went to one edge, whose
handshakes alone needed more than its whole loop. The case now uses the shards that origins really draw.
