# Each viewer loop has a front to the one render cache

**The problem.** The render cache held each waiting request, and also the site's owners and bundles. With [a loop on each core](loops.md), the requests belong to many loops and the site to one.

| Design | Verdict |
|---|---|
| A whole cache for each loop | Each loop would be an owner in the site, and a composite would cross the mesh once for each loop. Not built. |
| One cache that is told of every request | A post for each viewer, on the thread that all loops share, and a frozen control loop would make video late. Not built. |
| **A front for each loop, which asks once for each object** | Chosen |

A [front](../src/render/object_front.h) holds its loop's waiters and finished objects. The cache sees a front as one waiter with a count of viewers. That count only ranks the work, so it is posted again only when it has doubled.

- **Deadlines are the front's.** It is sent the prepared source, and makes the plain segment from that by its own timer. A plain segment used to be a copy of the base. It is now a box and the shared base, or 32 loops would keep 32 copies.
- **Spliced objects are joined on the viewer loop** once their bands are drawn, and so is separate sound. Neither reaches the control loop after the source has.
- **Order.** The plan was for the cache to publish the mirror before each post. Instead the front holds back any news whose seal it lacks, which needs no agreement between two senders.
- **Memory.** A front evicts nothing by itself. The cache says what it has evicted, so one limit holds for all.

## What went wrong

- A first draft sent a source to a front only the first time that it asked. An eviction and a request can cross in the mailboxes, and the front would then have waited for good. Each request now says whether it lacks the source.
- News was first posted by a timer at the end of the turn. In a simulated edge of one thread, the next batch of compositing then started before the last one's responses were written. It now leaves at the end of each batch or bundle.
- The old cache gave a composite a fresh 150 ms when it changed owner, and the front cannot see that. A simulated machine at a tenth of its speed then sent 2,300 to 2,700 plain segments while its peers' composites were on their way. The cause was that it planned by the speed of its own threads, which an ejected machine does not use.

The split has no gain by itself.
