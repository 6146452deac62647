# Calls to a slow etcd

## The problem

On hosts of one vCPU, publishers waited 73 to 76 s after every host had lost power, although etcd had a quorum within 2 s
([independent-check.md](independent-check.md)). We had suspected that one vCPU cannot carry etcd, an origin and twelve
publishers' backlog. That was wrong: the origins made the load.

A call that was not answered was sent again every 80 ms, up to 14 times, so that one copy would arrive just after an
election. Every copy needed a connection of its own, so most cost a mutual TLS handshake, and each was closed after 2 s.
A member that was a little slow thus got many times its work, missed Raft's heartbeats, and lost its leader.

`experiments/publishing/power_cut.py` shows it on one host. It kills every node under twelve live feeds, and starts them
10 s later, each origin pinned to one core with its etcd member and some busy loops. The members find that they have rebooted.

## What was chosen

| Option | Outcome |
|---|---|
| Longer election timeouts | Not tried. Video waits for every election, and the load would stay. |
| One hedge for each call, and no more | A write that a follower passed to a dead leader is silent for seconds, and so is its hedge. After a kill of the leader a seal took 788 ms at the median and 1,379 at worst. |
| **One hedge within the member's retry budget, and a write is sent again when an answer shows a new Raft term** | Chosen: 356 and 418 ms. |

The origin's read of the heads, every 250 ms, is what brings the new term: etcd fails a waiting read as soon as the leader
changes. Reads have their own room at each member, so that lost writes cannot keep that read out.

A call still ends after 2 s, and its caller may then make it anew while the old request is open. A member has at most eight
reads and eight writes open from an origin, which bounds that. A port that is closed, or is not yet etcd's, is tried with
the retry helper's growing pause.

## Results

Seconds from the restart until every match had new segments, and in brackets until all had caught up. cd23e78 and the change
ran alternately. The host was not quiet: other work kept its 32 cores at a load of 30 to 80, for both.

| Busy loops on each core | cd23e78 | Its repeats | Now | Repeats |
|---|---|---|---|---|
| 1 | 7.3 (10.3), 7.7 (9.3), 6.9 (7.5) | 3,800 to 5,100 | 2.6 (2.6), 2.5 (2.5), 2.8 (3.3) | 116 |
| 6 | over 90, over 90, 57.9 (62.6) | 34,000 to 55,000 | 3.3 (4.0), 4.4 (5.0), 2.7 (2.7) | 66 to 139 |

A first run of cd23e78 with one loop took 10.6 (48.4) s. One run of the change with 20 loops took 9.0 (17.1) s.
It has not been repeated on hosts of one vCPU.

Elections cost what they did. These are the median and the worst of eight, in ms, from `measure.py`'s `leader_faults`:

| The leader's machine is | cd23e78 | Now |
|---|---|---|
| Killed | 432, 544 | 356, 418 |
| Frozen, and asked first | 518, 524 | 515, 532 |
| Frozen, another origin asked first | 419, 513 | 477, 542 |

## What each part gains

With twelve busy loops, and one part taken out at a time:

| | Seconds to resume | Repeats |
|---|---|---|
| All | 5.5, 5.7, 13.9 | 136 to 199 |
| 128 open requests for each member, not 8 | 5.1, 5.6, 5.9 | 140 to 158 |
| A request is closed with its call, after 2 s | 4.1, 5.8, 6.3 | 107 to 141 |
| The hedge comes after 80 ms, not four times the usual answer | 4.8, 5.9, 7.1 | 305 to 444 |

We expected the limit and the kept connections to matter, and here neither does: the whole gain is from not repeating. The
run of 13.9 s is unexplained. Both stay, because twelve matches never have many calls open, and they are what bounds the
handshakes when there are more. The later hedge saves two repeats in three.
