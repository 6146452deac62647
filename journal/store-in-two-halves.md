# The session store has a half for each viewer loop, and one for the control loop

**The problem.** A response reads its viewer's lease with no lock, so the leases must live on [the viewer's loop](loops.md). The mesh and the replicas exist once.
And 32 loops that each kept their own schedule would send 32 rounds where one did, at 32 different times, each with its replies.

| On each viewer loop (`loop_sessions`) | On the control loop (`edge_sessions`) |
|---|---|
| Leases, their rounds, and the receipts that ride in them | The channel, and the counting of quorums |
| Deliveries, ad ballots and beacons' turns, whose work grows with the viewers | Replicas, repair and totals |
| Preference changes, which must ask whether their client has gone | Admissions, ends, reads and receipts that go alone, which are a few calls each |

The seam is one call to a shard. Its handlers stay on their loop, and each answer and step is posted back by id.

## One envelope for all loops

| Option | Result |
|---|---|
| Each loop sends when its own schedule says | Routine rounds merge on a keepalive, but a late renewal leaves at once, and every loop's phase brings replies of its own. |
| The first loop sends, and tells the others to follow | Two envelopes, since the first has left before the others hear. |
| The control loop keeps the schedule | It would need each loop's count of receipts at every tick. |
| **A loop says that a round is due. The control loop has all loops make it, and holds their calls until the last has.** | Chosen. Three loops that began 170 ms apart sent all of their rounds three to an envelope. A frozen loop costs the others 10 ms. |

These were weighed by reading, and only the last was built.

## What had assumed one loop

- A replica ignores a report of draws whose serial is not its edge's highest, so the control loop now numbers them.
- An edge that alone has read a session's ads decides without giving notice. Two loops that serve one session hold two leases, so each is now a reader with its own name.
- A call is dated when it is posted. One that has expired in the mailbox of a frozen control loop is never sent.
- A replica asked its own leases when a session last fetched. That reply now passes through the session's loop.
- A loop knows of silent replicas by a note that comes ten times a second. It adds at most 100 ms to that, so that a stalled control loop is not taken for silent peers.
