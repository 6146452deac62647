# One delivery core

## The problem

At a79dc75 the path from a base to a viewer had three caches (`demands_`, `books_`, `prepared_`), 124 constants, seven
ways to notice a freeze and a request handler with ten flags and no test. Each constant had been added after a failed
run. It assumed one match and one burst every 2 s: ended matches never freed their composites, and a second match reset
the meter that the load bound read. Parts, tracks and a second compositor had nowhere to go.

## What replaced it

| Was | Is | The lesson is kept by |
|---|---|---|
| Three caches, for the asking side, the making side and sources | `render_cache` over `object_store`. Viewers and site peers wait on the same object. | `a_combination_is_made_once_for_the_whole_site`, `ended_matches_give_their_memory_back…` |
| 11 constants and four kinds of urgency for when to go plain | `deadline_of`: one rule from the source's arrival. A backlog is live work with earlier deadlines. | The four backlog cases in `render_cache_test.cpp` |
| Cover, take back, shun, complain, excuse, retry an older refusal | Fail over from a peer that is down or ejected; hedge one that is late, under a budget | `a_crawling_owner_is_covered`, `when_every_machine_is_slow…` |
| `waking_until_ms`, hiccups, a 2 s freeze rule and four more | `running_ms()`, a clock that leaves out stalls | `a_machine_that_froze_while_compositing…`, `a_frozen_machines_viewers…` |
| Two polls and two sleeps | `wait_list`, and `condition_waiters` over it | `wait_list_test.cpp` |
| Separate opinions of peers in compositing, search and failover | `cluster::peer_health` | `tests/placement`, unchanged |
| A meter rolled by each burst | `load_meter`, over fixed windows | `a_second_match_does_not_hide…` |
| Pausing the compositing thread | Priority classes: the next batch starts in the class after writes | `compositing_waits_while_there_are_responses_to_write` |

`delivery_core` has no sockets, threads or clock, so `tests/edge` runs it whole on the simulator, with reads, writes,
composites and the link each given a cost. It is 25 cases on three seeds in about 15 s, and it has no replicas or HTTP parser:
those have simulations and tests of their own.

There are 46 tunables. Limits that only bound memory, and the periods of gossip, stayed beside their code.

## Choices

**Who is slow.** Before, a machine compared each peer with itself, and told a slow one so by a complaint. Half of the site had to
complain before it stopped using itself. Now each machine reports its own elapsed time over processor time, and all of them,
the slow one included, compare that with the site's median. They reach the same answer with no further message. An ejected machine does no work, so
its figure would stay bad for ever: it expires after 10 s, and the next burst tries the machine again.

**The hedge budget.** The first version earned a tenth of a hedge for each request. A variant is requested by many machines and
rendered by one, so in a simulated site of ten, all somewhat slow, that gave 1.13 composites a combination. Earning it for each
composite rendered, with half the savings, brought that under 1.1.

**Pure earliest-deadline order** would put old segments, whose deadlines are short, ahead of the live burst. So urgency comes first, and
deadlines order the work within it. One order did change: a segment that is 2.0 to 2.3 s old can still be on time, and now goes before
the newest, where it used to go after. A backlog no longer yields to stock players.

**When to share a composite.** Sending 500 KB takes 4 ms of a gigabit link, and rendering it again takes about 0.5 ms. The
earlier measurement ([sharing.md](sharing.md)) had already found a cache on each machine better there. So the size of the last base and the
measured cost decide, and the two cross near 30 KB at the default cost.

## What the simulator caught

- A rare combination that missed its deadline in the queue was not counted as refused, so the same seven of sixteen got plain every time.
- An ejected machine's viewers still waited for its batches that had already started: 800 ms against 700.
- The write cost was divided by queue entries, some of which write nothing, so a starved machine did not find itself overloaded.

## What it did not

- One viewer whose request came in two pieces, 0.9 s apart, made an idle edge overloaded. A reader found that ([reading-the-code.md](reading-the-code.md)).
- An ended session with several requests open got 403 for only the first. The independent check found that.
- Everything in [overload-without-collapse.md](overload-without-collapse.md). The simulated edge has no accept, no replicas' traffic and no
  stock players, and it passed at loads where the real one failed.
