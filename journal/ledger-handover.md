# Changing a shard's replicas without a leader

## The problem

When a site dies or is drained, its shards need new replicas while leases are renewed every 2 s and writes go on. Maps reach
nodes at different times, and any replica may have forgotten anything, including that it was told of a new map.

## Options

These were weighed on paper; only the last was built.

| Option | Trouble |
|---|---|
| Stop the old replicas, copy, start the new | Leases lapse if the copy and two maps take longer than their 1 s of slack |
| One joint stage, in which new replicas copy | A newcomer cannot tell its first start from a restart with an old map, so it must hear from the *new* replicas before it votes. With two of them down it never can, which stops a shard inside the fault model. |
| A stage without votes, then a joint stage | One more map for each handover |

In the first stage a newcomer recovers from the old replicas alone, and copies nearly everything. In the joint stage every
successor already counts, and only has to fence and pull the last differences.

Three details matter:

- **The fence is a write.** A replica stores the term with its data. If it only remembered it, a restart of all the old replicas with an
  old map would bring the old term back to life.
- **Entries travel in requests and refusals.** A node with an old map learns the new replicas in one round trip, so the feed's speed
  does not affect leases.
- **The wanted layout is a pure function of the map.** Any origin can continue another's work, a dead site changes only the shards
  that it kept, and it gets exactly those back.

## A restart of everything, with a site still down

The first design lets a replica count after merging from a majority that count, or from *all* the others. After a power cut in which one site
never returns, neither can happen, and repair cannot start either. One of five replicas may now be left out once the map says that it is
dead. That uses one of the two faults allowed, and leaves one for a bad disk. With three replicas there is none to spare, so it takes an
operator's `remove`.

## Five replicas while four sites run

The first planner chose the number of replicas from the sites that were running, so two dead sites of six shrank every shard to three.
The independent check (6 × 2, seeds 103 and 105) then brought the two back and, once all were healthy, killed two others. Shards were still growing
back, a few at a time, and many had no majority: 1,006 segments went out without preferences in one run. Nothing was lost, but with both disks
gone it could have been. The simulation had allowed two faults only in networks of seven sites, which hid exactly this.

Four running replicas and a dead fifth survive one more site, just as three do, so shards now keep five until only three sites run. Growing
back counts as a repair, and `status` [counts the shards that are still short](bugs/short-shards.md). The simulation now allows two faults from five sites up,
but 600 seeds of that did not find the bug, so it also has a scripted case.

## Sharing replicas between a machine's shards

At first each shard drew its own replicas, which gave a machine up to 60 peers. With 1,000 edges on one host, each had 84 links, and
the ledger's messages were the largest part of their traffic. Only the *first* fallbacks need to differ. A machine's four shards now share
four replicas, each putting another first, so their batches share one message. No machine has over 16 such peers at 10, 20, 40 or 80 sites of 25
(`tests/sessions/layout_test.cpp`), and a lost site still falls evenly on twelve others.

A new test then showed a machine in the middle of the map keeping twice its share, since its site is among the nearest dozen of most others. No
site is now chosen by more than 15.
