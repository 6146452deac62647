# Changing a shard's keepers without a leader

## The problem

When a site dies or is drained, its shards need new keepers while leases are renewed every 2 s and writes go on. Maps reach
nodes at different times, and any keeper may have forgotten anything, including that it was told of a new map.

## Options

These were weighed on paper; only the last was built.

| Option | Trouble |
|---|---|
| Stop the old keepers, copy, start the new | Leases lapse if the copy and two maps take longer than their 1 s of slack |
| One joint stage, in which new keepers copy | A newcomer cannot tell its first start from a restart with an old map, so it must hear from the *new* keepers before it votes. With two of them down it never can, which stops a shard inside the fault model. |
| A stage without votes, then a joint stage | One more map for each handover |

In the first stage a newcomer recovers from the old keepers alone, and copies nearly everything. In the joint stage every
successor already counts, and only has to fence and pull the last differences.

Three details matter:

- **The fence is a write.** A keeper stores the term with its data. If it only remembered it, a restart of all the old keepers with an
  old map would bring the old term back to life.
- **Entries travel in requests and refusals.** A node with an old map learns the new keepers in one round trip, so the feed's speed
  does not affect leases.
- **The wanted layout is a pure function of the map.** Any origin can continue another's work, a dead site changes only the shards
  that it kept, and it gets exactly those back.

A machine has four shards, or up to eight in a small site. With more, a lost machine would scatter better, but each shard adds up to
eight peers. At 25 machines a site, no machine has over 60 peers at 10, 20, 40 or 80 sites (`tests/ledger/layout_test.cpp`).

## A restart of everything, with a site still down

The starting design lets a keeper count after merging from a majority that count, or from *all* the others. After a power cut in which one site
never returns, neither can happen, and repair cannot start either. One of five keepers may now be left out once the map says that it is
dead. That uses one of the two faults allowed, and leaves one for a bad disk. With three keepers there is none to spare, so it takes an
operator's `remove`.
