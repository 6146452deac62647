# The independent check

## The problem

`rehearse` and the simulation were written by those who wrote the product, and share its reading of the promises. The check
in [tests/independent](../tests/independent/PROMISES.md) was written without reading `src/` or the other tests, in another
language, from the documents alone.

## Choices

| Choice | Why |
|---|---|
| Record raw exchanges, and judge afterwards | A failure can be studied, and a mended judge can be run on the same record. That was needed once. |
| The judge works out the feed from the origins' answers | The publisher repeats each request until it is settled, so races between rivals need no private knowledge. |
| Faults follow each other 3 to 5 s after `/healthz` says 200 | The documents say that a fault ends there. The worst bug came from this. |
| Player waits as short as 200 ms | The rules allow it, and it is what a viewer sends after a failover. It found the endless 204s. |
| Slowness is excused by evidence in the record, never by a wider limit | The same limits then hold on a quiet machine and under sanitizers. |
| Partitions by group id and port, in one network namespace | It works on a cluster from `up` as it is, with no addresses to change. |

## Runs

Unless stated: 6 sites of 2, 300 viewers on three matches, cost 100, two to four runs at a time on one 8-core VM. A seed draws
other faults after the list of cases changes, so a seed goes with its commit.

| Commit | Seed | Faults | Segments | Result |
|---|---|---|---|---|
| 8219be1 | 101 | 11 | 35,689 | Failed by the judge's own mistake (1); none when judged again |
| 8219be1 | 102 | 21 | 59,697 | The same |
| 8219be1 | 103 | 22 | 51,092 | **Failed:** 18 segments without preferences (2), 59 waits of up to 3.2 s (3), and (1) |
| 8219be1 | 201, real hosts | 6 | 98,150 | Passed |
| 8eff215 | 104 | 20 | 43,150 | Passed |
| 8eff215 | 105 | 20 | 47,748 | **Failed:** 2,404 segments without preferences, 127 late confirmations (2), 24 waits of up to 3.8 s (4) |
| 8eff215 | 106 | 15 | 45,442 | **Failed:** a wrong 429 and two requests never answered (5) |
| 8eff215 | 202, real hosts | 3 | 71,936 | **Failed:** 39 wrong 410s (6) |
| 4bca605 | 107 | 9 | 30,343 | **Failed:** 1,936 without preferences, 127 late confirmations (2), 44 waits of up to 6.8 s (4) |
| 4bca605 | 108 | 9 | 28,474 | **Failed:** 305 without preferences (2) |
| 595493b | 109 | 20 | 44,058 | Passed, with six encoder stalls |
| 595493b | 110, 3 sites of 3 | 20 | 34,878 | Passed |
| 595493b | 111, 1 site of 4 | 19 | 40,378 | Passed |
| 595493b | 301, 5 sites of 1 | two clocks 2 h off | 1,274 | **Failed:** 25 receipts refused (7) |
| d4452a1 | 105, 107, 108 again | 38 | 106,807 | Passed |
| d4452a1 | 112, 5 sites of 2 | 10 | 32,625 | Passed |
| 9c7830f | 113, 114 | 32 | 98,215 | Passed |
| 9c7830f | 115, 5 sites of 2 | 13 | 43,397 | Passed |
| 9c7830f | 116, 4 sites of 2 | 19 | 56,723 | Passed |
| 9c7830f | 301, 5 sites of 1 | two clocks 2 h off | 1,284 | **Failed:** a wrong 410 (8) |
| 87d641b | 117, 119 | 33 | 97,369 | Passed |
| 87d641b | 301 again, two clocks 2 h off | 2 | 7,609 | Passed |
| 87d641b | 118, two clocks 2 h off | 13 | 42,356 | **Failed:** 2 wrong 410s (9) |
| 63af490 | 120, 121, 122 | 39 | 106,933 | Passed |
| 63af490 | 118 again, before the fix | 13 | 39,431 | **Failed:** 23 wrong 410s (9) |
| 8a6dec9 | 118 again, after it | 13 | 43,446 | Passed |
| 8a6dec9 | 123, 124 | 26 | 75,363 | Passed, as did the conformance tests |
| 91dfaca | 125, 126 | 22 | 58,704 | Passed |
| a615918 | 131, 132 | 46 | 127,721 | Passed |
| a615918 | 133, 1 site of 4 | 23 | 60,074 | **Failed** by the check's own mistake (10): 5,111 violations |
| a615918 | 134, 1 site of 4 | 24 | 45,008 | Passed, with ten frozen machines that wake and four encoder stalls |
| a615918 | 135, 3 sites of 3 | 23 | 57,260 | **Failed** by the same mistake (10): 1,394 segments without preferences |
| a615918 | 136, 5 sites of 2 | 17 | 38,165 | Passed |
| a615918 | 133 and 135 again, with the case mended | 46 | 116,215 | Passed |
| a615918 | 137, 4 sites of 2 | 23 | 62,155 | Passed |
| a615918 | 138, 1 site of 4 | 23 | 65,301 | Passed |
| a615918 | 203, real hosts | 11 | 152,119 | Passed |
| c132f15 | 141, 142 | 50 | 143,965 | Passed |
| c132f15 | 143, 3 sites of 3 | 26 | 67,028 | Passed |
| c132f15 | 144, 145, 1 site of 4 | 50 | 131,055 | Passed |
| c132f15 | 134 again, 1 site of 4 | 24 | 47,231 | Passed, but with 122 plain segments from waking machines |
| c132f15 | 147, 1 site of 4 | 30 freezes | 46,374 | Passed, with 195 such segments |
| 4ab336e | 147, 1 site of 4 | 30 freezes | 47,711 | **Failed:** 18 early 204s (11). It had 95 such segments |
| c132f15 | 204, real hosts | 11 | 135,858 | Passed |
| 4ab336e, then c132f15 | 146, 4 sites of 3 | 15 upgrades | 29,670 | **Failed:** 2,339 early 204s, all from edges not yet upgraded (11) |
| 63eee14 | 151 | 21 | 57,167 | Passed |
| 63eee14 | 152, 3 sites of 3 | 22 | 59,781 | Passed |
| 63eee14 | 153, 1 site of 4 | 21 | 58,801 | Passed |
| 47cd53c | 161, 162 | 52 | 148,821 | Passed |
| 47cd53c | 163, 3 sites of 3 | 27 | 67,095 | Passed |
| 47cd53c | 164, 1 site of 4 | 26 | 62,547 | Passed |
| 47cd53c | 134 again, 1 site of 4 | 24 | 47,357 | Passed, but still with 70 plain segments from waking machines |
| 47cd53c | 147 again, 1 site of 4 | 30 freezes | 48,398 | Passed, but still with 297 such segments |
| 0b98ae5 | 171 | 23 | 68,021 | Passed |
| 0b98ae5 | 172, beside 6,000 more viewers | 23 | 83,775 | **Failed:** one fault with no recovery in 90 s, then 14 late segments (12) |
| 0b98ae5 | 173, 3 sites of 3 | 24 | 62,134 | Passed |
| 0b98ae5 | 174, 1 site of 4, beside 4,000 more | 23 | 74,166 | Passed |
| 0b98ae5 | 205, real hosts | 9 | 136,392 | **Failed** by the check's own mistake (13): three matches never closed |
| 0b98ae5 | 172, only the origins' outage, on two VMs | 4 | 42,205 | **Failed** on both: no recovery from the second outage (12) |
| 0b98ae5 | The same on two more, with room for the connections | 4 | 17,804 | Passed on both |
| 7920f51 | 172 again, beside 6,000 more viewers | 23 | 68,149 | Passed, with the table of connections at its default size |
| 7920f51 | 172, only the origins' outage, likewise | 2 | 9,121 | Passed |
| 7920f51 | 181 | 23 | 63,620 | Passed |
| 7920f51 | 182, 1 site of 4 | 23 | 57,385 | Passed |
| 7920f51 | 205 again, real hosts | 9 | 136,306 | Passed |

Runs from 8a6dec9 to 91dfaca shared six cores of a busy host, and no slowness was excused for that. Seeds 131 to 138 each had a
four-core VM, and the later ones, seed 134's repeats included, an eight-core VM. All of those but 146 had `--partitions`.
The rows for 63eee14 ran a working build that had its change, and not a clean build of the commit.
The conformance tests pass on a615918.

On 47cd53c, the longest wait within the model was 1,370 ms in seed 161, 1,334 in 162, 778 in 163, 646 in 164, 757 in 134 and 772
in 147. Seeds 161 to 164 had `--random 13`. Seed 134 is ten freezes, four encoder stalls and `--random 10`. Real hosts were not
run again.

On 0b98ae5, seeds 171 to 174 had `--random 10`. Seeds 172 and 174 had a `capacity` of 3,000, and `rehearse --cluster` beside them for 450 s.

| Seed | Longest wait within the model, ms | Plain within the model | Plain beyond it | Impressions, all confirmed and counted | The rehearsal's, likewise |
|---|---|---|---|---|---|
| 171 | 1,325 | 1, at a cut of 0.9 s | 0 | 62,409 | |
| 172 | 1,329, apart from (12) | 0, apart from (12) | 10,244 after (12) | 67,893 | 1,290,357 |
| 173 | 644 | 0 | 1,751 | 55,381 | |
| 174 | 660 | 0 | 769 | 67,348 | 889,529 |

The rehearsals are not told of the check's faults, so both failed. Beside seed 174 there were 10,334 `delay` violations, all in two outages
beyond the model. Beside seed 172 there were 291,696, first at the restart of everything and mostly from (12), and 346 for old totals during (12).
Neither had any for bytes, events, preferences or sequence. Of the judge's own tests and the conformance tests, 54 passed. The other one,
which reopens a cluster, could not finish because that VM had no ffmpeg.

On 7920f51, each seed ran once, with the same options as on 0b98ae5. Seed 172 drew the same first six faults as before, and the same
named cases in the same order, but other targets and random faults after the sixth. The table of tracked connections held 262,144, and was read every second.

| Seed | Longest wait within the model, ms | Plain within the model | Plain beyond it | Impressions, all confirmed and counted | Most tracked connections |
|---|---|---|---|---|---|
| 172 | 1,321, with two sites isolated | 0 | 4 | 62,497 | 205,047 |
| 172, only the origins' outage | | 0 | 8 | 8,426 | 220,156 |
| 181 | 697 | 0 | 0 | 58,380 | 18,566 |
| 182 | 686 | 0 | 707, with two of the four machines down | 51,651 | 12,258 |

Both rehearsals beside seed 172 failed again, and neither had a violation for bytes, events, preferences or sequence. Beside the whole seed there were
15,186 for `delay`, and the examples in its report are all from the two outages. The check ended and stopped the cluster at 436 s of the rehearsal's 450, which gave
317 for old totals. So that rehearsal's count was never closed: its last reading had 1,306,346 of 1,306,439 confirmed impressions. Beside the origins' outage alone,
the cluster stopped at 66 s, and there were 29,411 for `delay` and 1,410 for old totals.

The real hosts were 12 one-core VMs for the edges and three two-core VMs for the origins, with clocks up to 75 ms apart
when they were measured, for seeds 201 and 202. A power loss there drops whatever was not flushed.

- **Seed 201,** 600 viewers for 330 s: power loss of one site, of two sites and an origin machine, of an origin machine
  while a site was frozen, and three times of all 15 hosts. All 90,345 acknowledged impressions were confirmed and counted,
  and none of 13,679 confirmed changes was lost. The longest wait within the model was 816 ms.
- **Seed 202,** 450 viewers for 326 s: four edges' clocks stepped by +1 h, -1 h and +45 s and back; then full disks at two
  sites and an origin machine for 55 s; then power loss of everything. Only the clock step found anything.
- **Seed 203,** 600 viewers for 504 s: power loss of a site, of a site that was also cut off, twice of two sites and an origin
  machine, of an origin machine while a site was frozen, and three times of all 15 hosts; a frozen machine, a site cut off in one
  direction, and a site's disks at 20 operations a second. All 139,916 acknowledged impressions were confirmed and counted, and
  none of 20,887 confirmed changes was lost. No segment was plain, and the longest wait within the model was 761 ms.
- **Seed 204,** 600 viewers for 459 s: the same eleven faults, at other sites. All 125,222 acknowledged impressions were confirmed
  and counted, and none of 18,828 confirmed changes was lost. No segment was plain, and the longest wait within the model was 949 ms.
- **Seed 205,** 600 viewers for 428 s, with distance emulated: power loss of a site, twice of two sites and an origin machine, and twice of all 15
  hosts; sites frozen for 9 s and 2 s, a site cut off in one direction, and a site's disks at 10 operations a second, later with other writers too.
  Both slow replicas logged "the ledger's flush was too slow to confirm anything", with times of 1,080 to 2,808 ms. All 125,541 acknowledged impressions
  were confirmed and, by the later reading in (13), counted. None of 19,082 confirmed changes was lost. No segment was plain, and the longest wait within
  the model was 886 ms.
- **Seed 205 again,** on 7920f51, 600 viewers for 428 s: the same nine faults at the same places and times. The direction of the cut and the other writers' load
  had not been noted, and may differ. All 125,493 acknowledged impressions were confirmed and counted, and none of 18,829 confirmed changes was lost.
  Eight segments were plain, after all hosts lost power. The longest wait within the model was 807 ms.

## From 0.1.0 to c132f15

**The upgrade,** seed 146. Four sites of three ran the release (4ab336e) and played a match to its end. Then each of the 12 edges and
three origins in turn was stopped, without draining, and started as c132f15 on the same data. The check's 300 viewers watched
throughout, beside 6,000 from `rehearse --cluster`.

- The earlier match's 66,062 impressions were the same afterwards, by sponsor at all 15 nodes, and by stretch.
- The rehearsal had no violation and no plain segment, and its longest wait was 455 ms. All 504,246 impressions were counted.
- The judge found only the release's early 204s (11). `touchline restart`, and going back to the release, were not tried.

**Overload.** Each build ran once on each of two eight-core VMs. No run had a violation. The plain share differs about as much
between the VMs as between the builds.

    touchline rehearse scenarios/overload.toml --sites 8 --machines 3 --capacity 1700 --density 0.25 --seed 751

| Build | Plain share, first VM | Second VM | Longest wait for video, first VM, ms | Second VM |
|---|---|---|---|---|
| 4ab336e | 51.1% | 54.0% | 1,928 | 1,986 |
| c132f15 | 46.9% | 54.6% | 1,928 | 1,967 |

On a third VM, c132f15 gave 49.2% and 1,947 ms, and the build with 63eee14's change 47.8% and 1,928 ms, also with no violation.

## What the failures were

1. **The judge was wrong.** It wanted each number in `Touchline-Acked` to come from a request that *began* earlier. A slow
   request can rightly be answered with a number that a later one carried. Now the receipt must have been sent before the answer
   *ended*, and such an answer binds the totals like any other. Someone else checked that this is as strict.
2. **Two sites die soon after two others came back.** Repair had shrunk shards to three replicas, and they grew back slowly while
   every node said that it was healthy. Many shards then had no majority. Nothing was lost in these runs, which made me
   wrongly withdraw that explanation. Fixed in e8ced75; see [ledger-handover.md](ledger-handover.md). It became the case
   `sites_return_as_repair_starts`.
3. **Endless 204s.** An edge that had the segment but no lease gave up only after longer than the viewer's `wait`, and began
   again with each request. Fixed in 61a9dde.
4. **Viewers bounce while a shard has no majority.** An edge redirects to a replica that is cut off, the player goes on to its
   next URL, and the count of hops is lost. It takes (2) or a fault beyond the model, and went away with (2).
5. **A moved viewer corrupted another's slot,** during the flush after an encoder stall: an empty request name matched a spare
   slot. It showed three times in 115,924 exchanges. Fixed in 595493b.
6. **An edge with a fast clock** called fresh segments five minutes old. The first fix (595493b) dropped the clock, and a
   stalled or ended match's segments were then still served after 315 s. edbed84 uses the network's time: 200 at 285 s, and 410 at 315 s.
7. **The same edge closed sessions** as soon as the match ended. Found with libfaketime. Fixed in ab8fd20.
8. **And it dropped the match's segments** a second after the end. Fixed in 87d641b.
9. **And just after a restart of everything** it called the newest segment too old. Since 8ea8ba1 it says 503 when only its own
   clock thinks so.
10. **A case ignored the network's shape.** `another_site_goes_after_repair` always took a whole site as its second loss. In one site
    of four that emptied every disk, and started one machine twice. In three sites it took two, where repair cannot help, and
    called that within the model. It now takes one machine below three sites, and records the second loss as an outage where
    only three sites or machines exist. Wrong answers are still judged then. With four sites or more it is unchanged.
11. **The release ends holds early,** by up to 149 ms here. The rule that finds it is newer than the release, and the fault is fixed.
    In the upgrade, 2,339 of the old edges' 7,079 204s were early, and none of the upgraded edges' 7,948.
12. **Retrying viewers filled the kernel's table of tracked connections.** `--partitions` turns tracking on, and the table held 262,144. While every
    origin was down, viewers got 503 and dialled again, as the rules say, and the table was full before the origins came back. The kernel then dropped
    new connections, etcd's among them, so the outage lasted 143 s instead of 20 and the retries kept the table full. The next fault and the backlog fell
    into it. No answer was wrong. Two such outages in a row, beside 6,000 viewers, failed in the same way on two VMs. On two others, with
    `nf_conntrack_max` at 4,194,304, the table reached 382,484 and each outage was over within 22 s. A real host that tracks connections could fill its
    table too.

    Since 7920f51, an edge resets a connection that its client leaves after a 503, and the kernel then forgets it in 10 s. With the table at its default size,
    seed 172 passed: the outage lasted 21 s, and the table reached 205,047. Two outages in a row lasted 21 s each, and it reached 166,851 in the first and 220,156
    in the second. The kernel never logged a full table. That peak is 84% of the table and 35 entries a viewer, so a larger audience still needs a larger one.
13. **The recorder ran out of time.** It read the sessions' counts one at a time, at 39 ms each with distance emulated, and had read 2,114 of 2,497 when its
    90 s ended. No reading had been refused. It now reads eight at a time, with the same limit and rules (d750ff7).
    On the same cluster, two minutes later, that took 19 s. With those readings added, the judge found no fault with any count, and objected only
    that nobody had read the totals in between. On 7920f51 the seed passed, and all 2,492 sessions were read within 20 s.

    Someone else checked that this is as strict. Every session is still read after the totals have closed, a failed reading is still tried again,
    and one that is missing is still `impressions.never_closed`. The readers share the operator's connections, and `impressions.total_falls` compares only
    within a connection: 195 of the last 507 readings of the totals came on a new one. All 195 had to equal the sum of the sessions, which is stricter.

Under the sanitizers, the conformance pass made an edge abort with a JWT that has no signature (a build from before 0f2c9d1,
which fixes it). It also showed a race in the check itself: a killed node held its port a moment longer. The test now waits for
the process to go, and asserts the same. With both mended, the conformance tests pass under the sanitizers on two cores.

## Late writes, members, clocks and etcd's disks

The first check compared only versions, so a change that ran late and took a *higher* version passed. It also had no wrong clock on an
origin and never replaced an etcd host. Two suites, `viewers` and `origins`, add those, again from the documents alone. The old cases
are the suite `sites`, with the same limits.

| Choice | Why |
|---|---|
| Judge preferences by the attempts that still stand, as well as by version | An attempt stands until a change that began after it ended is confirmed. That needs no knowledge of how versions are made, and the same function judges inits and drains. |
| The recorder plays the proxy: it numbers an attempt, and sends it 10 s later | A real proxy would add nothing that an edge can see. |
| Hedging viewers come on top of the others | The old viewers and their random draws stay as they were. |
| Three suites side by side | One after another they take over ten minutes. |

To see that the new cases can fail on a real program, five of them ran against a79dc75 (seed 1107). They broke `preferences.late_attempt`,
`preferences.not_last_chosen`, `publishing.late_init`, `operating.late_drain`, three `members` rules, `clocks.believed` and `joins.no_other_edges`.

These ran up to four at a time on a 32-core host whose load was about 40, with `--partitions` and nothing excused for a busy host. No rule
about time was broken.

| Commit | Seed | Suite and network | Segments | Result |
|---|---|---|---|---|
| dd039a0 | 1101 | `sites` | 19,558 | Failed by the old rules (14); none when judged again |
| a36c3e9 | 1102 | `viewers` | 17,929 | Passed, before the rule that finds (15) |
| a36c3e9 | 1103 | `origins` | 12,758 | Passed |
| 4d82244 | 1121 | `record` over HTTPS, 5 sites of 1, all killed once | 5,718 | **Failed:** 4 segments without preferences (15) |
| 4d82244 | 1111 | `sites`, 6 random | 61,740 | **Failed:** one viewer's old choice came back (16) |
| 4d82244 | 1112 | `viewers`, 10 random | 52,991 | **Failed:** two viewers' (16) |
| 4d82244 | 1113 | `origins`, 14 random | 71,528 | Failed by a new rule's mistake (17); none when judged again |
| 77ec9c7 | 1131 | `viewers`, 4 random, 3 sites of 2 | 28,581 | **Failed:** (16) |
| 77ec9c7 | 1132 | `origins`, 6 random, 4 sites of 1 | 32,065 | Passed |
| 64ef96f | 1141 | `sites`, 3 random | 52,531 | **Failed:** a wrong 401 (18) |
| 64ef96f | 1142 | `viewers`, 8 random | 58,261 | **Failed:** (16), and a wrong 401 (18) |
| 64ef96f | 1143 | `origins`, 10 random | 58,492 | Passed |
| 6c5eb99 | 1108, 1109 | The cases for (16) and (18), 5 sites of 1 | 1,826 | Passed. Before the fixes they had 85 and 1,185 violations |
| 6c5eb99 | 1151 | Those two, a frozen site's changes and two silent sites | 10,559 | Passed |

14. **The protocol had changed.** A segment from long before the join has no receipt, and a second yellow card is marked. The judge now
    requires both, exactly. The conformance tests joined everyone as one member, and now use one member each.
15. **An ended session was not refused.** Of several requests that it had open on one edge, the first got 403. The rest waited 400 ms for a
    lease, and then got 307, or plain video without preferences. Fixed in 4cbec43, and `members.ended_is_moved` now finds it every time.
16. **The network held a change.** A viewer lost its link, sent an unnumbered change, gave up and closed the connection, and then chose
    something else at another edge. When the link came back its kernel sent the request again, and that won. The edge does look whether the client
    has gone, but the FIN was not there yet: after a time-out the sender has a window of one packet, and the receiver delayed its ACK. With bare
    sockets the FIN came 48 ms after the request, and at once with `TCP_QUICKACK`. Nobody had planned this case: random isolation found it.
    It became `change_is_held_by_the_network`. Fixed in 81963b1.
17. **The new rule about old receipts was wrong.** It counted back from `next_segment`, but a join that took 227 ms had begun one segment
    earlier. It now counts from the newest segment as the join began. What must have a receipt is unchanged.
18. **An emptied edge disowned its viewers.** For the 15 ms between listening and learning the store's id, it answered a valid session's URL with
    401, on which a player stops. Two requests in 258,000 met that. It became `emptied_edge_is_asked_as_it_starts`. Fixed in 6c5eb99.

With every origin down, all joins got 503 (172 of 172, and 73 of 73 on a79dc75), though the page on overload said that they work.

## After real video, parts and the new delivery core

The three suites and `python3 -m encoder` ran side by side on a shared 32-core host. The suites had 6 sites of 2, `--partitions` and
`--faketime`, and nothing was excused for a busy host. Each ran once. The longest wait includes faults beyond the model.

| Commit | Seed | Suite | Segments | Impressions confirmed | Longest wait | Plain | Result |
|---|---|---|---|---|---|---|---|
| 6009bd5 | 1201 | `sites`, 3 random | 55,181 | 50,666 | 1,810 ms | 1 | Passed |
| 6009bd5 | 1202 | `viewers`, 8 random | 57,430 | 52,525 | 1,332 ms | 0 | Passed |
| 6009bd5 | 1203 | `origins`, 10 random | 58,245 | 53,505 | 1,376 ms | 0 | Passed |
| 73dc723 | 1211 | `sites`, 3 random | 53,369 | 49,000 | 810 ms | 1 | Passed |
| 73dc723 | 1212 | `viewers`, 8 random | 64,444 | 58,990 | 1,395 ms | 0 | Passed |
| 73dc723 | 1213 | `origins`, 10 random | 54,169 | 49,626 | 1,004 ms | 1 | Passed |

Each `sites` run had 3 slow exchanges beyond the model, and each `origins` run 6, which are not judged. The plain segments of `sites` came while
every origin was down. That of seed 1213 came within the model, with one origin frozen on a busy host. It breaks no rule, and its cause was not found.
Two silent sites cost up to 1,395 ms, which is still over the goal.

| Commit | Real encoder for | Frames | Own times, after the picture | Impressions at each origin | Result |
|---|---|---|---|---|---|
| 6009bd5 | 120 s | 3,000 of 3,000 | -23 to 58 ms | 720 of 720 | Passed |
| 73dc723 | 600 s | 15,000 of 15,000 | -4 to 160 ms | 3,600 of 3,600 | Passed |

A first start of the four runs on 6009bd5 ended before any cluster was up: the program had been copied without `touchline-tools`.

`independent.up` had failed since `up` began to play a pixels match, which has no proof. It now requires that match to have none. Every other
segment must still have one.

### On real hosts, with power loss

Commit 73dc723 over HTTPS: three origins, five sites of one, and the recorder on another VM 30 ms away. One edge lost power at second 30,
two edges and an origin at 70, and every host at 151.

| Recorders | Seeds | Segments | Impressions confirmed | Result |
|---|---|---|---|---|
| One, of 300 viewers | 1202 | 46,112 | 42,096 | **Failed:** 428 late segments, 15 late confirmations, 5 matches never closed; no wrong answer |
| Four, of 100 each | 1202 to 1205 | 77,371 | 65,845 | Passed |

The first recorder was overloaded before any fault. Its timer was late for 90 to 100% of the first 150 s, at 250 to 420 ms a turn. A handshake takes
several turns, so viewers gave up on it and began another: 5,016 of the first 11,542 requests never had a connection. Nodes gave no 5xx before the
last fault, and first requests took 119 to 145 ms. We did not time handshakes at the nodes, so their innocence is inferred. The five open matches
were a second mistake: viewers of a short match that ran out of time went on acknowledging. They now stop.

A reviewer who had written neither found the replacement as strict. It has the same faults, limits and judge, and a third more viewers. It loses three
things: a match has 40 viewers and not 120, each judge compares a quarter of them, and the accidental storm of handshakes is gone.
The longest waits were 867 ms with one edge down and 1,213 ms with two and an origin. After every host lost power, which is beyond the model for
delay only, they were 4,140 ms for video and 13.9 s for a publisher.

### Tests that others changed, from 6c5eb99 to 73dc723

| Change | Verdict |
|---|---|
| The faults of the rehearsals in parts moved inside segments | Stricter: before, they met no open segment |
| `rehearse` times a segment that closed short from its last kept part | Justified. A segment cannot be late before its bytes were sent, and the check of those bytes became exact. |
| The process tests of parts wait 5 s to abandon a segment | Justified. They assert no time, and the rehearsal does: with `abandoned_after_ms=2500` it had 40 late segments, and with the default none. |
| A fallback takes an overloaded machine's viewer after 6 s, not 4 | Follows a deliberate wait of 2 s in the product. The test now also requires that an early hedge is told to stay. |
| A rendition could have a second stream unnoticed | Weaker; mended in a914edd |
| The capture clock's test no longer told decoding from presentation times | Weaker; mended in a914edd |
| The arbiter's shares, the order of commentaries, the play's place in the picture, a longer source for `ingest` | As strict, with new exact values |

The rest were additions or changed no assertion. One gap remains: `rehearse` reports segments that closed short but never objects to them, and its
test sets no upper limit. A run that cut a healthy encoder's segments short would pass.

## Parts, ladders, deliveries and erasures

Three more suites, `members`, `parts` and `ladders`, cover what the list of promises had left out. The old suites keep their workloads and limits.

| Choice | Why |
|---|---|
| A part is judged as a segment is | The rules for events, preferences and impressions then apply to it unchanged. |
| The encoder repeats every broken upload until it is refused or taken | `parts_kept` then says what was stored, with no private knowledge. |
| A ladder's feed is worked out from what viewers got | `touchline ingest` makes the uploads, so they are not in the record. It also tests that command's failover. |
| The judge decodes every viewer's video | It is the only outside proof that the picture has the viewer's own sponsor. A swapped segment and a swapped sponsor, planted in a real record, were both found. |
| Deliveries have bounds and no exact figure | A killed edge may lose its last 10 s. With no kill the bounds met, as at 116 and 116. |

All runs were on a shared 32-core host whose load was 35 to 80, with `--partitions` and nothing excused for a busy host. While the suites were written:

| Commit | Seed | Suite | Result |
|---|---|---|---|
| d8a1248 | 1301 | `parts` | Failed by two mistakes of the check's: half a part counted as sent, and (21) |
| d8a1248 | 1302 | `ladders` | Void: the shell that started it ended, and the frozen nodes got SIGHUP |
| d8a1248 | 1303, 1306 | `members`, and its erasures alone | **Failed:** 24 and 21 erased sessions earned (19) |
| d8a1248 | 1304, 1305 | `ladders`, `parts` | Passed |
| d171adf | 1307, 1309 | The full link; `ladders`, 12 random | Failed by the check's mistake: the rule on late inits was applied to an encoder's. Nothing else |
| d171adf | 1308 | `parts`, 12 random | **Failed:** (20) |
| d171adf | 1310 | The full link | Passed, with 209 segments in a lower rendition |
| 5a0b0a7 | 1311, 1312 | `members`; `parts`, 10 random | Passed |
| 5a0b0a7 | 1313 | Origins restart, with repeats of short segments | **Failed:** (20), as intended |
| 74f8648 | 1321, 1322, 1324 | `sites`, `viewers`, `ladders` | Void: the host's disk filled, partly with this check's kept records |
| 74f8648 | 1323, 1325 to 1327 | `origins`, `sites`, `viewers`, `ladders` | Passed |

Then all six ran side by side on 12 cores, with `--faketime`, beside the conformance tests and the real encoder. Each had 3 to 10 random faults, and 6 sites of 2,
or of 1 for `ladders`. The longest wait includes faults beyond the model.

| Commit | Seed | Suite | Segments and parts | Impressions confirmed | Longest wait | Result |
|---|---|---|---|---|---|---|
| c3aee01 | 1401 | `sites` | 61,940 | 56,860 | 1,641 ms | Passed |
| c3aee01 | 1402 | `viewers` | 61,411 | 56,139 | 1,422 ms | Passed |
| c3aee01 | 1403 | `origins` | 59,076 | 54,258 | 981 ms | Passed |
| c3aee01 | 1404 | `members` | 33,245 | 29,867 | 4,513 ms | **Failed:** 29 wrong times of arrival (22) |
| c3aee01 | 1405 | `parts` | 31,207 | 19,798 | 1,675 ms | Passed |
| c3aee01 | 1406 | `ladders` | 5,098 | 2,541 | 1,322 ms | Passed |
| 0eb70d1 | 1404 | `members` | 31,450 | 28,190 | 1,733 ms | Passed |
| 0eb70d1 | 1411 | `sites` | 54,984 | 50,533 | 2,312 ms | Passed |
| 0eb70d1 | 1412 | `viewers` | 60,602 | 55,461 | 1,363 ms | Passed |
| 0eb70d1 | 1413 | `origins` | 53,795 | 49,344 | 1,426 ms | Passed |
| 0eb70d1 | 1414 | `members` | 29,518 | 26,473 | 1,355 ms | Passed |
| 0eb70d1 | 1415 | `parts` | 27,177 | 16,829 | 2,220 ms | Passed |
| 0eb70d1 | 1416 | `ladders` | 4,361 | 2,135 | 1,810 ms | Passed |
| 507c3d9 | 1421 | `sites` | 53,771 | 49,336 | 1,672 ms | Passed |
| 507c3d9 | 1422 | `viewers` | 55,822 | 50,964 | 1,336 ms | Passed |
| 507c3d9 | 1423 | `origins` | 53,564 | 49,233 | 1,402 ms | Passed |
| 507c3d9 | 1424 | `members` | 26,805 | 24,055 | 1,395 ms | Passed |
| 507c3d9 | 1425 | `parts` | 29,328 | 18,698 | 2,000 ms | Passed |
| 507c3d9 | 1426 | `ladders` | 4,922 | 2,463 | 1,331 ms | Passed |

The conformance tests passed on all three commits. The real encoder gave 15,000 of 15,000 frames and 3,600 of 3,600 impressions in ten minutes on c3aee01, with own times
-9 to 121 ms after the picture. It did the same on 0eb70d1 (-15 to 112 ms), and passed six minutes on 507c3d9.
The 2,220 ms of seed 1415 came within the model, with two sites and an origin machine frozen. That is 80 ms short of the limit.

19. **An erased member's session still earned.** A replica that had been down or frozen during the erasure took a receipt that the others had refused, and repair
    spread it. The same held for revoked sessions. Fixed in 3ce1ed1. The documents now allow a receipt in a segment's `ack` to count for 3 s more.
20. **A starting origin called the same bytes other bytes.** For its first second it refused the rest of a segment that had closed short without `parts_kept`.
    Viewers' bytes were right. A restart alone did not reproduce it: the repeat had to be waiting as the origin came up. Fixed in 92f946b.
21. **A segment of one part has no part 0.** The 404 told the player to go on, which would have skipped a number. The documents now say to fetch it whole.
22. **A restarting edge believed its own clock.** It was two hours fast, got a base before it had cluster time, and gave its site that `Touchline-Arrived`.
    Nothing else was wrong. With segments every 15 ms, 12 restarts of one edge did not show it. With one segment published while all edges were down, 9 of 12 did, and 12 of 12 on a79dc75.
    0eb70d1 was a first fix, and a203970 is the one that landed.

**A lower rendition comes late on a very thin link.** Twenty viewers needed 2.8 Mbit/s. With a cap of 2.8 no rung was withdrawn (seed 1307). With 2.3 one was on d171adf,
but on c3aee01 none was for 40 s, and the viewers fell about 6 s behind (1406, 1407). Their whole burst fits the edge's first window, so it never measures the link. No rule judges this,
so those runs passed. The cap is now 1.6 Mbit/s, at which a rung does go (1408, 61 segments), so that the rules on renditions have something to judge.

### Tests that others changed, from d9d1bf7 to 507c3d9

No test or scenario was removed.

| Change | Verdict |
|---|---|
| Every browser test's nodes were given longer deadlines | Weaker, since it took in the player's fault tests; mended in 4b4cf13. Four files that judge pictures keep them. Two of those kill a site, so they no longer show that with the defaults. |
| The stock players' sponsors are held to the promised times, and changes are no longer counted | As strict as the promise. It allows the two to alternate within what was buffered 4 s after the change, and newly bounds that time. |
| "Nobody moves to a somewhat quicker site" now has sites at 288 ms, not 240 | Follows a deliberate change. The old input stays, with new limits on moves and load. |
| A route's middle fallbacks may be in any order | Follows a deliberate change, which has a test of its own. |
| `rehearse` objects to a segment that closes short with no cause | Stricter. It closes the gap above. |
| Ports are reserved; the simulated edge charges for connections and joins; signatures changed | No assertion changed. |

## After the changes to overload, joins and timers

All six suites ran side by side on 16 cores of a shared host, as above, with nothing excused. The longest wait includes faults beyond the model.

| Commit | Seed | Suite | Segments and parts | Impressions confirmed | Longest wait | Result |
|---|---|---|---|---|---|---|
| cfc613f | 1601 | `sites` | 52,495 | 48,194 | 1,996 ms | Passed |
| cfc613f | 1602 | `viewers` | 55,083 | 50,300 | 1,348 ms | `delay.join`: 25 below |
| cfc613f | 1603 | `origins` | 52,288 | 47,985 | 1,001 ms | Passed |
| cfc613f | 1604 | `members` | 23,093 | 20,497 | 2,466 ms, as every edge died | Passed |
| cfc613f | 1605 | `parts` | 31,541 | 19,945 | 2,115 ms | Passed |
| cfc613f | 1606 | `ladders` | 4,587 | 2,299 | 1,206 ms | `deliveries.lost`: 24 below |
| 8edc739 | 1611 | `sites` | 55,406 | 50,787 | 1,929 ms | Passed |
| 8edc739 | 1612 | `viewers` | 58,705 | 53,824 | 1,326 ms | Passed |
| 8edc739 | 1613 | `origins` | 51,162 | 46,965 | 458 ms | Passed |
| 8edc739 | 1614 | `members` | 29,917 | 26,816 | 1,357 ms | Passed |
| 8edc739 | 1615 | `parts` | 28,740 | 18,015 | 1,754 ms | Passed |
| 8edc739 | 1616 | `ladders` | 4,593 | 2,248 | 1,333 ms | Passed |
| 8edc739 | 1602 | `viewers` | 54,500 | 49,867 | 1,341 ms | Passed |
| 8edc739 | 1606 | `ladders` | 4,514 | 2,281 | 1,612 ms | Passed |

On both commits the 39 conformance tests passed, and the real encoder gave 15,000 of 15,000 frames and 3,600 of 3,600 impressions.
No run had a plain segment, so these say nothing about the rules for overload themselves.
Seed 1606 brought no lower rendition either time. On cfc613f, 7 of the full link's 20 viewers were served by another site. Seed 1616 brought one, for 97 segments.

23. **A few slow viewers made an idle cluster refuse joins.** This came from reading the change, and no suite has it. A first request's age counted the client's own slowness.
    With 20 joins a second, and one viewer in five sending its first request in two pieces 1 s apart, 63 of 200 joins got 503. None did on a79dc75, or after the fix in 7506c20.
24. **A freeze kept deliveries in memory for too long.** `delivered` was two short. To find which, we restarted a copy of the cluster, sent each unused receipt, and saw whether the figure fell.
    Their edge had been frozen for 5 s, and was killed 13.3 s after it sent them. Its timer had begun a new period on waking. Fixed in bdadad6, with the rule unchanged.
    An edge that is killed while frozen, or just as it wakes, can still lose older ones, and the rule would report that.
25. **The check chose a withdrawn sponsor.** A newcomer whom a cut-off site had passed on drew it at all three edges, and rightly got 422 from each within 2 ms. Since 8edc739 it chooses one that is never withdrawn.

### Tests that others changed, from 507c3d9 to 8edc739

No test or scenario was removed.

| Change | Verdict |
|---|---|
| ffmpeg's chunked uploads no longer use `-http_persistent 1`, and two new tests that do leave out a sixth segment | The old tests were wrong. A mock server that answers after 300 ms also lost the end of an upload, in 8 of 12 runs with the option and none of 12 without. The new ones require the same 250 frames in both modes. Two tracks on persistent connections were left out at first, and came back in f3aedc3. |
| The priority classes' expected shares changed places | Follows a deliberate change of order. Each class has the same share. |
| Newcomers at a cut-off site choose one sponsor | The old case was wrong (25). The rule and its limit are the same, and no try is wasted on a 422. |
| The simulators' session ids follow the seed | Sound, but it hides the failure that prompted it. `fill_a_somewhat_quicker_site_only_as_far_as_it_stays_on_time` passes its 8 seeds and fails 6 of the first 300, with 700 to 708 viewers where it requires under 700. That is a burst of up to 283 ms, where placement aims at 270. No promise is broken. **Open.** |
| A last part must earn for the sponsor in its picture | Stricter. |
| The full link has 80 kbit/s for each viewer, not 115 | The case had passed with no lower rendition to judge, so the rules now see more. It no longer tries the milder link, on which a rung comes late, as recorded above. |
| The simulated connection can send slowly | No assertion changed. |

## Goals that are missed

These are not promises, so the judge only reports them.

- One silent site costs its viewers about 580 to 775 ms. When their first fallback is silent too, they wait out two deadlines: 1,200
  to 1,600 ms, against a goal of 1,200. On c132f15 that was 62 waits in seeds 141 and 142, of up to 1,351 ms.
  Seed 151 had 43, of up to 1,595 ms. On 47cd53c, seeds 161 and 162 had 76, of up to 1,370 ms.
- A machine that wakes from a freeze sent plain segments until d450394. See below.
  The other runs on c132f15, 63eee14 and 47cd53c had no plain segment within the model.
- In seed 202 there was one plain segment during the clock steps, and in seeds 101, 117 and 161 one while every origin was down.

## Plain segments from a waking machine

| Build | Seed 134, ten freezes | Seed 147, 30 freezes |
|---|---|---|
| 4ab336e | | 95 |
| a615918 | 20 | |
| c132f15 | 122 | 195 |
| 47cd53c | 70 | 297 |
| Trial: `write` never gives up on a changed choice | | 0 |
| Trial: it gives up only from 1.4 to 2 s | | 102 |
| **d450394:** it does not give up for 4 s after a freeze | | **0** |

Each figure is one run, and depends on where the freezes fall between segments. The trials were copies of 47cd53c's program
with one instruction changed. Neither had a violation, and their longest waits were 754 and 815 ms. They were not run under overload.

On c132f15 and 47cd53c, every such segment answered a request held through the freeze, from a viewer who had changed choices elsewhere
meanwhile. The check holds those requests on purpose; its players had already moved on.

The cause is in `segment_desk::write`. When a composite turns out to be for old choices, it sends plain if `out_of_time` says so.
Since 47cd53c that is for a segment 1.4 to 4 s old. But the 367 plain segments on 47cd53c were 2,220 to 2,904 ms old by
`Touchline-Arrived`, so the new limit spares none of them.

A limit of 2 s is not enough either: that trial's plain segments were 2,672 to 2,731 ms old. The likely reason is that a woken machine
takes segments for younger than they are. `shelf::note` counts the newest one as just arrived if it is over 500 ms late.

So d450394 goes by the freeze instead: a gap of over 2 s in the desk's own timer. That leaves the rule as it was under overload,
where it protects promise 4. Seed 147 then had no plain segment and no violation in 47,114 segments, and its longest wait was 745 ms.
A shorter freeze is not covered, and was not tried with this case.

### On real hosts, on 8edc739

Three origins and five sites of one, each a VM of one vCPU, over HTTPS. Four recorders of 100 viewers (seeds 1701 to 1704) were on another VM, 30 ms away.
One edge lost power at second 30, two edges and an origin at 65, and every host at 119. There was no violation, in 43,706 segments and 37,222 confirmed impressions.

**After every host lost power, publishers waited 73 to 76 s,** against 13.9 s on 73dc723, and 389 slow answers in that outage were not judged. Two etcd members had a quorum within 2 s, but then lost
their leader eight times, logging late heartbeats and slow applies. The third could not rejoin until they recovered. We suspect that one vCPU cannot carry etcd, an origin and
twelve publishers' backlog. We did not confirm that, or repeat it on larger hosts.

## Overload

The check had never overloaded anything. Python can play only a few hundred viewers, so the `overload` suite makes each one dear: 22 KB segments, and a `cost` of 10,000.
Its limits were set before its first run. Its players take any byte for life, which the other suites' do not, and lateness runs from the publisher's confirmation, so that
a viewer who falls a little further behind with each segment is seen.

All runs were on a shared host of 32 cores whose load was 25 to 90, one run each. None broke a rule about bytes, events, numbers or totals.

| Commit | Where the queue was | Admitted, where 303 fit | Late in the crowd | On time in the squeeze, of those that fit |
|---|---|---|---|---|
| cd23e78 | On the senders' side | Nobody was refused | 7,778 of 9,312 | 0 of 381 |
| 8fb5473 | The same | 561 | 6,207 of 7,856 | 0 of 379 |
| 8fb5473 | Beyond them | 237 | 0 of 4,407 | **70 of 379** |
| e4f3013 | The same | 266 | **260 of 4,880** | **34 of 379** |
| e4f3013 | On a bridge, over HTTPS | 262 | **391 of 4,819** | **12 of 455** |
| ac558fb | Beyond them, two runs | 275, 285 | **448 of 5,120; 723 of 5,314** | **35 and 44 of 379** |
| 85a349a | The same | 295 | **2,351 of 5,209** | **1 of 379,** and it had not caught up 33 s after relief |

The first rig was wrong for a queue beyond the edges. A queue on the sending device tells TCP at once what it drops, so TCP counts no loss. The suite now queues on arrival. But a shaper on
an edge's own host works as that first rig did, and the suite `quotas` [covers that](#a-second-review-of-changed-tests).

26. **A squeeze keeps few on time.** In each 2 s there were about 42 segments where 76 fit, 430 answers of 204, 230 requests that met silence and 310 new connections. It did not settle in 16 s.
    On 8fb5473, 2,097 of 5,519 answers had not begun 450 ms after `wait`. Up to ac558fb, everyone had caught up 14 to 31 s after relief.
27. **A crowd fills 78% or more of the network, where 57% is meant,** within its first 8 s. From 86% upward, video was late until the end.
28. **An overlay that was given up stays plain at that edge.** A viewer asked for a segment from the starvation 10 s after relief, and got plain in 1 ms. cd23e78 does the same.
29. **Plain can come a second late.** On a starved host, viewers got a 204 every 250 ms for 3 s, and then plain. It was one run in four.

The starved case was wrong twice. Each time, a control showed it.

| Six edges on one core, with 200 viewers | Commit | Late, of 1,900 | Plain | What it showed |
|---|---|---|---|---|
| A tenth of the core | 8fb5473 | 1,832 | 69 | Plain does not fit: with nothing to composite they need 23% |
| 40%, with threads for 32 cores | e4f3013 | 1,229 | 571 | About 30 compositing threads compete with six loops. cd23e78 had 84 late |
| The same at a `cost` of 1 | e4f3013 | 0 | 0 | Plain fits |
| 40%, with one thread each, as the suite has it | cca4a4f | 0 | 796 | Only (28). cd23e78 had no late segment either |
| The same, in two runs | ac558fb | **339**, and 0 | 1,040, and 894 | (29), and (28) |
| The same | 85a349a | 0 | 957 | No violation |

So an edge that is left with far fewer cores than it has threads sends late video, and not plain.

The older suites ran on 8fb5473 with seeds 1801 to 1806, three random faults each and nothing excused. Five passed, and so did the conformance tests.
`parts` had 27 early receipts: after two segments that closed with one part of four, the next earned from its first part. 991b3e8 allows and documents that, and the rule was loosened to match.
It was a wrong bill all the same. The edge [no longer does it](parts.md#which-part-earns), and the rule again allows a receipt only in the last part.

On 031a7d3 (seeds 1901 to 1909) the host's load was over 100. Every suite broke rules about time, from the first segment on, and no other rule. That run says nothing about delay.
On ac558fb, which has the same product, `sites`, `members` and `parts` passed with their first seeds at a load of 35 to 65.

One run reported two stock players' answers as having old preferences. They took 9 s through the squeeze, and only their last bytes were recorded. Their first bytes now are too.

### Tests that others changed since cd23e78

| Change | Verdict |
|---|---|
| The link meter's three cases and six on the link's limit were deleted | Weaker: one simulation remained, of a slow crowd on measured links. `thin_link_test.cpp` brings back a surge, a measure that was too high, machines with no measure, other tracks' bytes and slow viewers. |
| That a stock player's response goes ahead of a burst | Lost, though the behaviour remains. It is back, for the queue alone. |
| The limit that slow writes set | Its exact figure is no longer tested. A simulation of a crowd ten times too large still requires refusals and no late video. |
| No silence while a body waits | Bodies no longer wait. The simulations require that no player gives up. |
| Streamed responses, and bodies that wait after their heads | Gone with the behaviour. |
| The tests of ffprobe's output and ffmpeg's command line | Real sources cover shape, pace and a missing picture. The tag `und` was lost, and is back. |
| Own times are 350 ms earlier, `PART-TARGET` is a tenth more, and the session that fetched longest ago ends | They follow deliberate changes, with the same tolerances. |
| An end no longer says whether every replica answered | The field is gone. A new case requires the right first receipt with replicas down. |
| The largest broadcast is taken from fresh ones only | The limit is the same, and one must now be heard. |

### Where a squeezed link's bytes went

This is from one record of `overload`, on a working build just before 3331462, with 186 live players and 11 stock ones. 47 segments were on time where 379 fit.
The link carries 1,750 KB in 2 s, and was full from the fifth second. Bytes are worked out from the answers that arrived, so TCP's repeats are missing.

| In each 2 s of the last six seconds | Count | KB |
|---|---|---|
| Segments on time | 9 | 205 |
| Late segments | 25 | 560 |
| Stock players' segments and playlists | 14 segments | 345 |
| 204s, and the bare acknowledgements of their requests | 1,330 | 525 |
| Old numbers, changes, receipts, totals, redirects and handshakes | | 80 |

The rule needs 53 segments on time in each 2 s. A server that spent the whole link well could keep this many:

| A waiting player costs | Stock players are served | They wait too |
|---|---|---|
| A 204 every 260 ms, as in the record | 43 | 55 |
| One every 500 ms, which the protocol allows | 52 | 64 |
| The same, with half the headers | 55 | 67 |

So the rule can be met, but not by much. The record showed these causes:

30. **Those behind were served by lot.** The newest request went first, and every waiting player asks anew four times a second. 113 players got the squeeze's first segment, 60 the second,
    30 the third and 15 the fourth, so few caught up.
31. **A 204 left a median of 57 ms after `wait`,** where 350 are allowed. Its grace was shortened by the time to send everyone a whole segment.
32. **At an edge with a small window, 204s left no room for segments.** Two edges sent no live segment for seconds, and then went silent for all their viewers at once.
    One of them then looked on time, and the others sent it 123 viewers, on the same link.
33. **All waits end together.** 186 answers of 204 are as large as the whole queue. 143 of the 339 answers that began late were in the first second.

## A second review of changed tests

A reviewer who wrote none of these changes compared each with what it replaced.

| Change | Verdict |
|---|---|
| The overload rig's queue moved from the senders' side to beyond them | Weaker. Both places are real, and the first had failed. It is back, in the suite `quotas`. |
| The starved edges got one thread each | Weaker. With the default they had failed although plain fitted, and a container with a quota of processor is such a host. It is back, in `quotas`. |
| They got 40% of a core, not 10% | The old case was wrong, since plain needs 23%. What happens below that is left to `starvation_test.cpp`. |
| A stock player's stale preferences are judged by its first byte | As strict as the promise, which is about when a node starts to send. |
| A part might earn after two short segments | Weaker, and tightened again. |
| `answer_deadlines_test.cpp` no longer requires plain by a deadline that leaves time to write to everyone | Weaker: no test bounded a long `wait` on a slow machine. `starvation_test.cpp` now does, and passes. |
| It no longer requires plain when a round of 204s would be long | Gone with [the rule](load-rules.md#rules-that-gained-nothing-here), which was no promise. Its case for the last chance of plain is new. |
| Standbys may take more than half of a server's connections | Stricter. The old limit was to leave room for viewers, and the new case requires that viewers get every place. |
| The check's standbys are asked under a session's URL | Follows a deliberate change, with the same limits. |
| Discontinuities are summed over the three origins | As strict: the same exact count in the same time. It would also see one counted at two origins. |
| From 7ec8582: the simulated link's timer varies, its sockets can be paced, a lock moved, and helpers were rewritten | No assertion was loosened. |

The first draft of the new simulation also judged the first slow burst, which the old test had not, and that failed. With 2,000 viewers an edge and composites too slow for
the deadline, 351 to 2,913 of that burst's 6,000 segments were late, by up to 0.8 s. Nothing has been written by then, so the edge does not know that writes are slow. With the simplest player's
waits it lasted for up to three bursts. **Open.**

| Commit | Seed | Suite | Result, on a host whose load was 25 to 30 |
|---|---|---|---|
| 0e97869 | 3001 | `quotas` | **Failed.** Starved, 707 of 1,900 segments were late, and 1,746 of 6,143 answers began late. In the squeeze, 69 of 379 were on time. |
| 0e97869 | 3002 | `parts`, with the tighter rule | Passed, with 17 segments that closed short |
| 0e97869 | 3003 | The short form, with players that heed `Touchline-Pause` | Passed |

## After the order of those behind was changed

On 674f916, those nearest the live edge go first (30), a 204 to one who is behind may wait longer (31), and 204s have a pace of their own (32). A starved edge composites on one thread at a time.
No test that changed between 0e97869 and this commit was loosened.

All suites ran side by side on 32 cores, once each, with partitions and with nothing excused for a busy host. All but the last two had wrong clocks and one to three random faults.
The longest wait includes faults beyond the model. The 39 conformance tests passed.

| Seed | Suite | Segments and parts | Impressions confirmed | Longest wait | Result |
|---|---|---|---|---|---|
| 3101, 3104 | `sites`, in two halves | 56,196 | 51,681 | 1,917 ms | Passed |
| 3102, 3105 | `viewers`, likewise | 43,555 | 39,967 | 1,363 ms | Passed |
| 3103, 3106 | `ladders`, likewise | 4,989 | 2,495 | 1,187 ms | Passed |
| 3107 | `origins` | 36,274 | 33,328 | 366 ms | Passed |
| 3108 | `members` | 25,235 | 22,591 | 2,990 ms | Passed |
| 3109 | `parts` | 17,452 | 10,861 | 1,311 ms | Passed |
| 3110 | `overload` | 15,252 | 13,182 | 33 s | **Failed,** on promise 4 alone |
| 3111 | `quotas` | 15,104 | 13,351 | 33 s | **Failed,** on promise 4 alone |

| Stage | `overload` | `quotas` |
|---|---|---|
| Starved | **1 of 1,900 late,** at 2,431 ms, and 26 answers began late | None late, where 707 had been |
| The crowd | **54 late** (34) | None late before the squeeze |
| On time in the squeeze, where 379 fit and 266 are required | **72** | **101** |
| Answers that began late in the squeeze, where 1% may | **199 of 9,254** | **111 of 9,326** |

34. **A small edge stays slow beside an idle link.** All 54 were viewers of one edge, who waited up to 9.8 s for a segment. It had 17 live players, and sent as few as 10 segments in a period.
    Yet in each period's last 500 ms the link carried 7 to 20 segments, where 75 fit. [Mended](#the-crowds-failure-mended).
35. **A squeeze still keeps only a quarter of those who fit on time.** There are still about 1,200 answers of 204 in each 2 s, a median of 65 ms after `wait`, so (31) is not cured. **Open.**

Those who made the changes also ran these cases on working builds, with seed 1, and the figures below are theirs. In five runs of the full network, the crowd had 0, 0, 0, 0 and 1 late segments, and the squeeze had 49, 98, 47, 118 and 98 on time.
The last run had 4 late after catching up. Another broke `preferences.sent_stale` once: an answer's first byte came 7.9 s after its request, as the squeeze began. A client cannot tell whether
the edge started that answer late, which promise 2 forbids, or the network kept losing it. [Later runs](#the-crowds-failure-mended) point to the network. The starved case of `quotas` had 59 late without the change to threads, and none with it.
An earlier pair of runs, whose core was shared with other work, had 1,809 and 1,418.

### The crowd's failure, mended

A window smaller than one response grew 30 times too slowly after a loss, so the smallest edge stayed slow beside an idle link. The full network then ran on seeds 3110 to 3117,
each on a VM of 3 vCPUs, on 674f916 and with the fix. These count only what the judge holds against the crowd, and not the last segment, which the squeeze overtakes.

| | Runs with late video in the crowd | On time in the squeeze, of about 379 | Answers that began late in it |
|---|---|---|---|
| 674f916 | 1 of 8 | 78 to 127 | 171 to 731 |
| With the fix | 0 of 8 | 80 to 144 | 190 to 455 |

**All sixteen still fail the squeeze's two rules.** Three also broke `preferences.sent_stale` once, each for a stock player. `Touchline-Age` settles those: the edge wrote them 74, 443 and 278 ms after
the request, when their preferences were still allowed, and their first bytes then took 4 to 9 s to cross the queue. The promise held, but such a viewer does see old choices.

### On real hosts, on 2d6fb3f

Two clusters of three origins and six edges, over HTTPS, with edges of one vCPU. The recorders were on other VMs, 30 ms away. The check's code and limits were unchanged, and those who changed the product ran it.

| Cluster | Result |
|---|---|
| Power loss of an edge, of two edges and an origin, and of every host | No violation in four records of 39,076 segments in all. Publishers waited 6.2 to 6.3 s after the last. |
| A link that carries half of a crowd | None late before the squeeze. 176 were admitted, of 303 that fit. |
| That link cut to a quarter | **Failed:** 128 on time of 455 that could be, and 312 of 7,578 answers began late. Everyone had caught up 10 s after relief. |
| A real-time hog takes 90% of each edge's one core, which also carries the VM's tunnel | **Failed:** 1,606 of 1,760 late. 66 confirmations were late, and four answers broke `delay.overlays`. |

It found no wrong bytes, events, preferences, numbers or totals.

### Every suite again, on d25e4e6

Seeds 3201 to 3210, with partitions and wrong clocks, side by side on one host with a rehearsal of a ladder. `sites`, `viewers`, `origins`, `members`, `parts`, half of `ladders` and the conformance tests passed.

- **`overload` failed.** The squeeze had 116 on time of 379. Four segments were late in the crowd, and 60 of 1,900 on the starved core, which the other suites shared.
- **The other half of `ladders` failed by the check's own mistake,** with 25 `pictures.frames_lost`. The judge took a track's frame length from the first two consecutive segments that anyone had fetched, and here an
  encoder was killed between those. Every later pair, with 50 frames of 512 ticks, then differed. A pair whose timeline goes backwards is now a finding itself, and sets no length.
  Going by the commonest length was tried first, and a reviewer showed that it missed a loss in most segments.

### Fifteen runs, up to d9c1b6b5

A model that wrote none of the changes made them with new seeds, partitions and wrong clocks, and recorded 1.46 million exchanges in all. Fourteen had no violation:
`sites` (33581, 60317, 84211), `viewers` (41889), `origins` (17729, 72883), `members` (66107, 73051), `parts` (14657, 28467, 39971, 90803) and `ladders` (51349, 95123).

**`viewers` with seed 20593 failed by the check's own mistake,** with one `bytes.plain_or_not`. A session replaced another while a site was silent, and had no receipt for a segment that was
published 2.1 s after its join. The judge wanted one from the second segment on, but [the manual](../docs/security.md#what-one-member-can-take) has allowed 3 s there since 0.5.0.
For such a join during a fault the judge now asks for exactly that, with self-tests at 3,000 and 3,001 ms. The same record, judged again, has no violation.

The code's bound is in segments, though: `horizon_above` withholds the two after the newest that has a receipt. By reading, a join just after a segment could so go without for nearly 4 s.
No run has shown that, and the judge would report it.

## Matches with a rights contract

Until df6ae070 the check judged nothing of encryption, the CDN, the shared URL, rewinding, DASH, territories, screens, ads or packages. A model that wrote none of those added the suites `contract` and `overflow`.

**One record, with everything on.** A suite for each feature would have been simpler, but the bugs were expected where features meet. So the judge first turns each answer into what a player would see: it joins an edge's boxes
to the CDN's bytes, and decrypts with its own `cbcs` code. The five promises' rules then apply unchanged. Breaks, rotations and blackouts run on timers through every fault, and not as cases of their own.

| Found in the product | By | Now |
|---|---|---|
| Just after a cut healed, an edge gave a barred viewer a real I-frame, 6.0 s after the rule | `territories.shown`, seed 46114 | Fixed in ae899c81 |
| One player that replayed a goal every 8 s was held as a shared session | A script | Fixed in 7ca61d52 |
| dash.js showed nothing when it started over 128 keys back | A script | It now starts, and stalls at the 129th key |
| A session that replaces another earns nothing for any earlier moment of a replay | A script | Open |
| An encoder's last three segments came within 0.9 s. On full links of 4 Mbit/s, viewers waited up to 4.8 s | `delay.video`, seeds 46152 and 46165 | Open |
| Just after its own cut healed, an edge sent one segment with `"preferences": null` | `preferences.unknown`, seed 46151 | Promise 2 allows it |

**The new rules were wrong at first** in these ways, and each was mended in the check:

- A slate that begins in mid-segment has no key frame, so it holds the last picture still. The judge took that for the match.
- The recorder gave up on a request that started a break, so the judge did not know of the break.
- A blackout that outlasted its match kept viewers from joining, so the books never closed.
- A stopping encoder's last segment was silent, which the judge took for a slate.

### Three violations that had not been explained

Their records were not kept, so none of these verdicts is a proof.

| Violation | Tried | Verdict |
|---|---|---|
| One `delay.needless_failover` | Only the recorder was stopped, for 1 to 5 s, during an encoder's stall. That gave 533 of them. By `TCP_INFO`, its kernel had had every answer in time. | The judge. A time-out is now excused if the answer came in time and the recorder's timer was late. The same trial then gave none. |
| A stale choice in an upgrade | The upgrade was played again at a load of about 130 on 20 cores. Of 51,137 segments, the stalest was read 2.1 s after the change, while the recorder ran up to 2.2 s behind. | Probably the judge, which counted its own lag. It now takes the kernel's time of the last byte, with the same limit. |
| Four segments with no receipt, after a region and two sites were lost | Two starved rehearsals of `regions.toml`, one with `max_sessions = 1` and joins during pauses, and two runs of the suite `regions` showed none. | Probably the rehearsal's judge. By reading, an edge omits such a receipt only before a session's first, which the manual allows in two cases. That judge allows neither. |

### Runs

Most had their data in memory, since the host's disk was shared. Those on a busy host had `--excuse-busy-host`, but for the first two.

| Commit | Suite and seed | Exchanges | Result |
|---|---|---|---|
| df6ae070 | `regions` at 150 ms, 46101 | 156,015 | **Failed** 47 times, all about time. Flushes took up to 2.9 s in every region at once. |
| df6ae070 | `relocate`, 46102 | 143,715 | **Failed** 726 times, all about time, on starved cores |
| 4e3023e5 | `contract`, 46150 and 46151, on idle cores | 51,617 | The null preferences above, and the books that never closed |
| 4e3023e5 | `overflow`, 46152, on idle cores | 27,238 | **Failed:** one wait of 2,354 ms. Entries changed under the shared URL, which 65ddabc1 has fixed. |
| 4e3023e5 | `contract`, 46117 | 49,224 | **Failed:** those entries, and an ad's parts garbled after a restart. Both were known, and both are fixed. |
| 4e3023e5 | `sites`, 46160, and `members`, 46161 | 99,492 | Passed |
| 044a26bc | `contract`, 46121 and 46122 | 69,656 | Passed, once the judge knew a slate that has no header, and a balancer's 502 |
| 0752aa96 | `regions` at 80 ms, 46162, and `viewers`, 46164 | 69,814 | Passed |
| 0752aa96 | `overflow`, 46165 | 27,107 | **Failed:** 16 late, in the match's last segments |
| 0752aa96 | `parts`, 46163 | 109,361 | **Failed:** an origin died 2.3 s into being frozen. A stopped process runs no code, so something else on the shared host must have killed it. |

### On 7b7c7f18

Nine suites were first started at once beside other work, with seeds 46201 to 46210. The load reached 230 on 20 cores, and all were cut off before their ends. Their records lack the closing readings,
the last confirmations and some keys, which breaks several rules. One finding does not depend on that. **In `origins`, seed 46209, single viewers got 429 five times,** after they had given up on most segments and
asked again. The limit on screens counts such retries as copies. **Open.**

Eight smaller runs followed, on five sites of one edge, with nothing excused for a busy host. They recorded 225,015 exchanges.

| Suite and seed | Result |
|---|---|
| `contract` 46222, `overflow` 46223, `viewers` 46225, `members` 46227, `parts` 46228 | Passed |
| `sites` 46224, and `regions` at 80 ms, 46226 | **Failed:** 37 and 26 segments were late, all while the record shows a busy host |
| `contract` 46221 | **Failed by the check's own mistake,** with four `ads.missing`. A blackout was lifted in the middle of a break's segment, whose last parts were rightly still a slate. The next section mends that rule. |

## A second reader's review of the excuses

A checker who had written neither the product nor this check read every excuse for matches with a rights contract. Most were wider than their cause.

| Excuse | What it hid | Now |
|---|---|---|
| A proxy's 502 "stands for an edge's silence, which the rules about time judge" | Those rules do not time stock players, so the CDN could have failed them with no fault at all. | It needs a fault. |
| A failed CDN was an outage. | It excused every viewer and the publishers, although the manual says that nobody else is hurt. | It excuses only viewers who were sent there in the last 30 s. |
| Any stock player could get the plain match in a break. | A stock player that never got an ad | The viewer must have used the CDN. |
| The match's tone was always right. | An ad with the match's sound | It breaks `ads.missing`. |
| A needless slate was slow from the rule's lifting on. | One outage excused all the slates after it. | Only an outage near that request does. |
| A slate with no header | Nothing, since the picture must be still | It stays. The four `ads.missing` of seed 46221 fit this case, by the edge's code and by a new run. Their record had been deleted. |

The narrower rules added no finding to a record of 61,824 exchanges on 6f53dc09. That record's CDN faults were still marked as outages. The report now counts what it excuses by rule.

### What new cases found

| Case | On 6f53dc09 | Fixed by |
|---|---|---|
| Viewers of parts change edge at 40% of their parts, while a blackout comes and goes (seed 50104) | 13 findings. Only the edge that had sent a slate knew to go on with it, so another's parts were garbled, and an ad that was mostly slate earned. | c643d19c |
| A rewinding viewer in a match's first minute, where its jumps overlap (seed 50103) | One player, asking for one segment a second, got 429 62 times. | c643d19c |
| A member joins 15 times, and rewinds in each session (seed 50105) | Four segments that nobody had watched had no receipt, as was known. | 4f68f35b |

Two fixes changed what is right, so the judge allows two more things. An ad's part may start with frames that are too brief to be seen. A segment that was open during a viewer's blackout may hold its picture, even if its first part was the match.

Before 48cd885f, HAProxy once closed a native player's connection with no answer, as the edge that held its playlist request was killed (seed 50201).

### Tests that others changed

| Test | Verdict |
|---|---|
| `failover_reserve`, 0.88 on five sites | Accepted. The values were 0.888 and 0.889. That bound limits waste, and the one on overfilling is unchanged. |
| `send_window`'s rate from pairs, within 5 of 20 Mbit/s | It passed by its seeds. In 60 seeds with no jitter, six read 0, 23, 31, 32, 41 and 42. It now has an expected failure. |
| `send_window`'s known issue, from seed 36 to 14 | Accepted, now that 36 is among the seeds that must pass. Seeds 14 and 42 of 60 fail, where one did. |
| `events_fuzz` | **Still weaker.** An event that has a source need only be valid JSON, and is not parsed again. |
| `starvation`'s known issue, from six times the cost to seven | **It leaves a gap.** The test that must pass has five times, so nothing holds the gain at six. |
| `layout`'s peers, from 16 to 32 | Accepted, as the stated cost of eight shards a machine |
| `handshake_storm`, `patience`, `screens`, `ad_failover`, `etcd_gateway`, `one_name` and `test_balancers` | As strict as they were, or stricter |

## On 59b23d5a

A model that wrote none of the product ran the check with new seeds, partitions and wrong clocks, and with nothing excused for a busy host. The data was in memory, and
other work shared the 20 cores. Each cluster had five sites of one edge, but for seed 61731, which had six sites of two. No seed was run twice.

| Suite and seed | Faults | Exchanges | Result |
|---|---|---|---|
| `contract` 61701 | 9 | 33,966 | Passed. It decrypted 9,200 segments, of which 468 came from the CDN, 2,089 were rewound and 1,579 were ads. |
| `sites` 61703 | 15 | 146,197 | Passed |
| `members` 61732 | 7 | 43,312 | Passed |
| `parts` 61734 | 12 | 55,144 | Passed |
| `regions` at 80 ms, 61702 | 12 | 94,667 | **Failed:** four segments took up to 3.3 s. The record shows full cores and a late recorder throughout that wait. |
| `regions` at 80 ms, 61721 | 12 | 112,416 | **Failed:** 358 segments took up to 10.6 s, five had no preferences, and one upload took 3.3 s. |
| `sites` 61731 | 16 | 154,304 | **Failed:** 32 requests timed out during an encoder's stall. |

These 640,006 exchanges had no wrong bytes, events, choices, numbers or totals. All 400 violations are of rules about time. The last two runs failed while the host's load was 85 to 128.
That is the likely cause, but no run on idle cores followed, so **these runs do not show that video stays on time when a region is lost.**

Two more runs were stopped before their ends, and were not judged.

- In `rights`, seed 61711, an edge never came back from a freeze. Its peers' connections were reset 7 s into the freeze, within a second or so of the checker ending the shell that had started the run.
  That may have killed it, but the cause is not proved. The case then wiped two more sites of the five, which is beyond the model, and the cluster gave plain video and 503 until it was stopped.
- `relocate --by-changelog` from 0.5.0, seed 61722, got through the upgrade and the move to three regions, and ran out of time after its last fault had begun.

The suites `viewers`, `origins`, `ladders`, `overflow`, `overload` and `quotas` were not run. So overload, full links with a CDN, the limit on screens and steps of clocks were not judged here,
nor was anything that [the list of promises](../tests/independent/PROMISES.md) leaves out.

**The newest changes to the origins.** A script sent 6,425 events with awkward numbers and ids, while each member of etcd was frozen and then killed. It sent each batch once in a form for the
plain frame's reader and once in a form for the general reader, and then sent a rival. Every repeat got 200 and every rival 409, and a viewer saw all 18 goals.

**The manual.** Before reading the product's code, the checker put the README's quick start and the runbook's practice into a script, with a program that was already built, and ffmpeg in place of ffplay. It left out the rehearsal, territories, a silent supplier, a full network and the hour's wait.
Only `touchline delete` stopped it, since the totals were not final. The runbook now says how to finish a practice, and how to bring a region back.

**A changed test.** In `one_name`, the first request under the shared URL must now get 307 at once, which is stricter. The repeated request gets its 200 only after the crowd has left, where the crowd used to stay.
That is what the manual promises, but a viewer who had simply been brought back from the CDN would pass too. The review was by reading only.

## On 59b23d5a again, with cores of its own

Another model that wrote none of the product played what the runs above had failed or left out. Each run had three or four cores to itself, its data on a disk, a new seed, and no excuse for a busy host.
Other work shared the disk and used 22 other cores of that virtual machine. From the fifth run on, stolen time was sampled: it averaged 0.5%, and reached 15% during `quotas`. The first four suites below had wrong clocks.

| Suite and seed | Exchanges | Result |
|---|---|---|
| `regions` at 80 ms, 72111 and 72113 | 189,812 | Passed. In 24 losses of a region with two sites, the longest wait was 1,910 ms. |
| `sites` on six sites of two, 72105 and 72112 | 297,812 | Passed, with no time-out in the encoder's stall |
| `rights`, 72101 and 72103 | 112,710 | Passed. Every frozen edge came back. |
| `overflow`, 72102 | 28,081 | **Failed:** one playlist changed 14 entries. |
| `overflow`, 72104 | 31,010 | **Failed:** two segments took 2.9 and 3.0 s. |
| `overload`, 72121 | 51,885 | **Failed** 15 times, all about time |
| `overload`, 72125 | 54,205 | **Failed** the squeeze's two rules |
| `quotas`, 72123 | 57,719 | **Failed** 7 times, all about time |
| `relocate --by-changelog` from 0.5.0, 72122 and 72124 | 401,466 | **Failed by the check's own slowness,** with three `impressions.never_closed` each. The longest wait was 792 ms, and the final bills were exact. |

Six of the 13 runs passed. None of the 1.22 million exchanges had wrong bytes, events, choices, numbers or totals. The 400 violations of the runs above did not come back, which supports the busy host as their cause.
Seeds 72101 to 72104 were started twice, because a missing file of settings stopped them before any viewer had joined.

### A frozen CDN hurts other viewers

In 72104 the CDN woke from a freeze of 10 s. Several stock players who had been stuck there then caught up from one edge, by up to eight segments each. They took that edge from 1.1 Mbit/s to all of its 4.
Two viewers who were getting their video from that edge waited behind them. The manual said that nobody else is hurt.
By reading, the edge counts a viewer who comes back as one viewer, whatever its backlog, and sends its sound without looking for room. **Open.**

### A playlist changes after an absence

In 72102 a stock player left a frozen edge, and came back after 47 s. The edge now listed old segments under its own URLs, where it had listed the CDN's. The player had already passed those segments.
An edge remembers what it has listed only while the viewer has a slot, which ends after 30 s without a request. The manual gave no such limit. **Open.**

### Overload

| Seed | Late on the starved core, of 1,900 | Live players on a link for about 303 | Late in the crowd, and not excused | Answers that began late in the crowd, where 1% may | On time in the squeeze, where 266 must be | Answers that began late in it |
|---|---|---|---|---|---|---|
| 72121 | 0 | 196 | **8** | **1.5%** | **57** | **7.0%** |
| 72125 | 0 | 199 | 0 | 0.3% | **71** | **4.5%** |
| 72123, `quotas` | 0 | 246 | **2** | **2.2%** | **52** | **15%** |

The squeeze is a known issue, but only 14 to 19% of the segments that fit were on time. [Earlier runs](#the-crowds-failure-mended) had 21 to 38%, on another machine. No older release was played beside these.
That a shaper on the host lets joins take 81% of the link is known too.

Five of the late segments in 72121 took up to 4.0 s, at an edge that had only 13 live players. `Touchline-Age` shows that the edge held them, and the link carried only 7 of its 28 Mbit/s for half a second of that wait.
That looks like (34), which was thought to be mended. The other three fell due 2.7 s before the squeeze, which then overtook them. Why answers began late in the crowd is not known: only 30 of 137 time-outs were near a sign of a busy host. **Open.**

**A sudden crowd still makes video late.** In a rehearsal, 4,800 people came within 3 s to three HTTPS edges that had 600 viewers and a tenth of a core each. Three runs of one seed had 0, **36** and **11** late segments,
the last of them 38 s after the crowd began. The viewers' own loop was at most 40 ms behind. [It has been seen before](least-pace.md#beside-the-last-release), and these runs were not traced. **Open.**

### The final bill after an upgrade

The check had never read a final bill, since that takes 61 minutes. `relocate` now restarts the nodes with their clocks that far ahead. All eight nodes gave final bills of 94,758 impressions in one run and 89,123 in the other.
Those are exactly the impressions that viewers had acknowledged and had confirmed, by session, segment, sponsor and stretch. The matches had no ads.

The check itself went wrong in three ways:

- The new step crashed on a page's cursor in both runs. Once mended, it read the bills from the same disks, after one more restart, and the same records were judged. So the mended command has not been run from end to end.
- The new rule first compared the bill with the operator's closing readings, which were incomplete. That gave 72 false findings a run. It now compares the bill with each viewer's own receipts.
- The operator has 90 s for its closing readings. Across regions each takes about 345 ms, and it also tried the origins that had been removed, so it read only about 1,500 of 1,700 to 1,800 sessions.
  That limit was left as it is. The operator now skips removed origins, and [two later runs](regions.md) reached their final sums.

### The latest changes to tests

The review was by reading. `one_name` was then run once, and passed.

| Commit | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| b86e515d, the first master playlist | Yes. The wait for a match's first segment can end in 503. | Yes for compression, which is its subject. It retries after any error, where 503 would do. |
| b86e515d, filling the link | Yes. The manual does not say at which instant a link counts as full. | **Weaker in one way:** only a time-out of 40 s bounds how many stock players the edge may still take. The bound for apps is unchanged. |
| b86e515d and 422851c5, a repeated request | Yes. It wanted 200 on a full link, and the manual promises that only if there is room. | Yes, together. The last assertion holds the edge to one more redirect on an empty link, which the manual does not promise. |
| 7e6212a4, the overlay's return | Yes. A viewer can stay at the CDN for 10 s, and viewers come back gradually. | As strict as the manual: 14 s is that stay and two segments. |
| e516ac5d, an ad-free member | No, but it lacked this case. | Stricter |
| 32566dd7, Shaka's first seek | No. It found a real stall. | Its assertions are unchanged, and it runs the manual's new code. Nothing forces the race. |

### Tests that were changed with the fixes to recovery

A model that had written none of these changes read them, and tightened each.

| Change | Was the old test wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| c97e3e27, `expect_stored` takes 200 or 201 | Yes. A try that gets 503 may be stored, and the manual gives 200 for its repeat. | No. It took 200 for a first try too, which would mean that the segment was there before it was sent. | 200 passes only after a try that had no clear answer. Other bytes must still get 409. |
| 2490e7d7, `SqliteDisk.NoCopyHasAnAlteredValue…` commits after the copy has answered | Yes. It expected commits to queue behind a copy, which was the bug. | In its states, yes. But nothing committed any longer while a copy was finding damage. | `CommitsThatAreMadeWhileACopyFindsDamageAreKept` does, and also reads them back. |
| The judge takes yellow cards in either order from an old origin | Yes. 0.6.0 counts them in the feed's order. | No. Either order passed from the start of the run, and no selftest bounded it. | Only the feed's order passes before the first origin is upgraded, and only the stamps' after the last. A selftest holds both ends. One upgrade from 0.6.0 has passed under it. |
| The tester's script for [an old promise](bugs/old-promise-blocked-a-later-start.md) runs `trust-disk` | Yes. With one member of five empty and another away, the manual asks for that command. | No. Its control could pass by the command too, it did not check what the log asked for, and it looked only for the match's name. | The control must start by itself. Each log must ask for `trust-disk` and not for the promise, and the match's segments must be right either way. |

### Tests that were changed with the fixes to counts, salvage, ads and restores

A model that had written none of these changes read them, measured what each let pass, and tightened it.

| Change | Was the old test wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| 45dcd125, the census may be low for 1 s | No. It was an expected failure for a total that is ever low, and the total still is: 1,000 of 1,500 for 0.3 s. | No. It allowed three times that long, at any depth, and no longer showed what remains. | Both tests allow 0.3 s, and only the frozen edge's viewers may be missing. The expected failure is back. |
| 28511a85, the simulated disk is told that it was salvaged whole | Yes. That disk marked all damage as a loss, so no fix in the real store could have made it pass. | Its assertions are stricter, but the flag decides the outcome. The store and the replica were each tested, and never together. | `SalvagedLedger.*` starts a replica's storage on a real file. A broken index keeps its shards, and a lost row empties them. |
| 6f8d0289, `a_short_skip…` ignores the answers for an ad's second and third segments | No. A skip should earn nothing. The change gave that up for [requests that overtake others](bugs/overtaking-request-lost-its-event.md). | No. It hid that a skip of one or two segments now earns the first quartile. For a viewer who roams, any one receipt passed, as before. | It names every segment that earns, in all six cases. Its old demand is an expected failure for those two skips. |
| The tester's script that restores one backup twice gives `--no-revocations` | Yes. Without a list, the manual now asks for that option before anybody can join. | Yes, but both took any failure of the restore, the request or the totals for a pass. | It wants 401 for the old URL and receipt, readable totals, and video for a new session. A refused restore must name `--attempt`. |
| The tester's script for a drill on former hosts gives `--no-revocations` | Yes, likewise. | Yes, but both would have passed a drill that never became healthy. | Both clusters must be healthy, and `add` and `status` must exit with 0. |

### Tests that were changed with the fixes to revocations, goals, twins and stock players

A model that had written none of these changes read them. It ran only the tests of goals and caps, and tightened only the first row.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 0fb10188 replaces two expected failures on small goals | No. The goal of 1,500 is now met in all 1,000 seeded matches. | **It was not.** That sweep was deleted, and it shows what the fix cost: up to 1,539, where 1,530 is allowed and 1,528 was the most. It is back, with the goal as a plain check and the excess as an expected failure. The new plain test of 20,000 also lets a goal be 2% short. |
| A cap's test expects 11 segments, where it had 10 | No, but the count now begins at another segment. | Yes. The figure is still exact, and under the cap of 12. |
| ccf1fb06 rewrites `later_erasures`, and restores on empty disks give `--no-revocations`, as does the tester's script for a spoilt list | Yes. A drill's list passed for whole, and the manual now asks for that option. | Yes. The old stories are cases of the new tests, and real processes show the refusal without the option. One expected failure in `revocations_test.cpp` went too, so none shows that a waiver, or a list that lacks changes made over HTTP, undoes revocations. The manual says both. |
| ccf1fb06, `share_bucket` is told whether the copy replaces the original | No. Its interface changed. | **Weaker.** It no longer decides by whose old data a host has. `test_restores.py` gained the case of empty disks, but only a tester's script has another node's disk. |
| b768b00f, `LateHistory.*` and `late_edge.*` replace three tests of forgotten starts | No, but no start is forgotten now. | Nearly. The excerpts are written by hand, and the loss on real processes is an edited witness file, 32 starts behind. The old test had 500 outages. |
| 2e6a4842, the simulated `ingest` sends a file's age, and asks origins in another order | Yes. The real client asks its preferred origin, and then the others as they are listed. | Yes, with the same limits and seeds. It assumes that an encoder lists its own region's origin first, and no other order is simulated. |
| 7d0b020e, the newcomer after one who overflowed, and a held reload | No. | Stricter than before. It still lets one newcomer fit in between, which the test of 0.6.0 did not. |
| The gaps in sound in `stock_faults` and `listings`, the second lost site, and the expected failures on shoot-outs, suppliers and etcd's keys | No. | Yes. The first three keep their assertions, and the others became plain tests. Four new expected failures of stock players can skip, so a pass does not prove that they ran. |
| The tester's script for listed URLs that change has a CDN that caches | Yes. Playlists no longer list the CDN, and its mock filled the link with probes. | Yes. The player must reach the CDN, and the two playlists must share a segment. With relative URLs it can hardly fail any more. |
| Two testers' scripts for lost segments delete three pages from the disks | Yes. A bucket's outage no longer loses video. | Yes for the players, and stricter for DASH, where dash.js and Shaka must play past the gap. Neither has an outage of the bucket now. |
| A tester's checker excuses refused totals until 1.5 s after the first match is created | It asked for more than the 30 s that are promised. | **Weaker,** by that window. Totals that are given in it are still judged. An earlier edit also lets a manifest of a match without `rewind_s` stop at 119 segments. |

## Every suite on de12de29

All twelve ran side by side on 32 cores, once each, with new seeds, partitions, wrong clocks and two random faults. Nothing was excused. `relocate` was not run. Seven passed.

| Seed | Suite | Segments and parts | Impressions confirmed | Result |
|---|---|---|---|---|
| 10101 | `sites` | 50,917 | 46,734 | Passed |
| 10102 | `viewers` | 42,836 | 39,240 | Passed |
| 10103 | `origins` | 30,760 | 28,333 | Passed |
| 10104 | `members` | 25,858 | 23,162 | Passed |
| 10105 | `parts` | 22,596 | 14,420 | **Failed:** one `parts.closed_late`, about 2.9 s after its last part was sent. Not traced. |
| 10106 | `ladders` | 4,851 | 2,447 | Passed |
| 10107 | `regions`, at 80 ms | 43,879 | 40,413 | Passed |
| 10108 | `overload` | 14,663 | 12,879 | **Failed** in the squeeze, which is [a known issue](bugs/squeeze-keeps-too-few-on-time.md): 88 were on time where 379 fit, and too many answers began late. |
| 10109 | `quotas` | 16,555 | 14,604 | **Failed** likewise: 23 were on time where 304 fit. |
| 10110 | `contract` | 11,811 | 6,514 | **Failed:** two `delay.video` and four `ads.tail_earns`. |
| 10111 | `rights` | 15,725 | 7,945 | Passed |
| 10112 | `overflow` | 6,209 | 1,548 | **Failed:** 33 `delay.video` and five `ads.tail_earns`. |

The two receipts for an ad's tail that we read both went through the shared URL, after the edge had waited its 300 ms for the ad's start. Those records were not kept. Later runs of `overflow` gave the same signs, from
[a dead edge's claim on segments that came from the CDN](bugs/dead-edge-claimed-the-cdns-segments.md). That cannot explain the four of `contract`, whose ladders do not use the CDN. Two more runs of it before that fix gave one each, both
[known doubts](bugs/tail-of-an-ad-was-counted.md) and neither through the shared URL. The late video of `overflow` comes from [slates](bugs/slates-overfill-a-link.md). That of `contract` did not recur with its seed.
