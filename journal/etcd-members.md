# Living with etcd: elections, idle cost and members that return

## Getting through an election

A request to a frozen member, or one that a follower passed to a dead leader, is silent for seconds. The client first sent it again to the next
member every 80 ms and took the first answer, which [overwhelmed a slow etcd](etcd-retries.md). Every write is a compare-and-set, so a second run is harmless.

From the fault to a confirmed seal, with both processes of the leader's machine hit and a publisher that tries another origin after an error
or 500 ms (`experiments/publishing/measure.py`, eight faults each, on a host loaded by other work):

| Fault | Heartbeat 30 ms, election 270 ms: median, worst | 50 ms and 300 ms (in use): median, worst |
|---|---|---|
| Killed | 349, 448 ms | 372, 540 ms |
| Frozen, and asked first | 511, 521 ms | 514, 516 ms |
| Frozen, another origin asked first | 490, 511 ms | 339, 493 ms |

An origin vouches for the feed for 1 s from the moment that it *sent* its last read of the heads, by a clock that runs while it is frozen. That outlasts
an election. Counting from the answer would let a process that froze with an answer in its socket wake up current.

## Idle cost

The first version cost up to 10% of a core for each idle member. The guess was that a small read is nearly free; through the JSON gateway it is
about 3 ms of CPU over the three members. Thousandths of a core for all three, over 10 s, side by side on a saturated host:

| Reads of the heads | `GOMAXPROCS` | Raft heartbeat | CPU |
|---|---|---|---|
| every 100 ms | 32 | 30 ms | 204 |
| every 250 ms | 32 | 30 ms | 164 |
| every 250 ms | 2 | 30 ms | 150 |
| every 250 ms | 1 | 30 ms | 112 |
| every 250 ms | 2 | 50 ms | **128** |
| every 250 ms | 1 | 50 ms | 117 |

The bold row is in use. With one thread, a large read could delay Raft's heartbeats; that was not measured. Slower reads cost nothing in the
usual case, because origins tell each other of each write.

## A member that returns

Raft is safe only if a member remembers its votes and entries, and nothing on a disk shows that it has gone back in time.

| Option | Trouble |
|---|---|
| Trust a disk that is not empty | A rolled-back member votes. |
| Always remove and add again | After a restart of everything there is no quorum to ask. |
| Meet all the others first, and compare logs | Safe in every case, but one machine that never returns blocks the other two, and it means reading etcd's log format. Not built. |
| Join again empty if the others have a quorum; otherwise trust a log, and never an empty disk | Chosen. Joining again took 0.48 s with a whole match stored. |

What remains: if etcd has lost its quorum *and* a member's disk has been rolled back, that member votes, and a write that only it and one absent member held can be
lost. That takes two or more origin machines failing together.

A new cluster and a wiped member both have an empty disk. A file beside the data folder tells them apart.

## Failing runs

`LosesNothingWhenEverythingRestartsAtOnce` and `AWipedEtcdMemberDoesNotVote` both failed on their first run: every member waited for the others for good.
A stopped member was recognised by the word "refused" in an error, and over TLS the error read "Broken pipe". The check now reads `ECONNREFUSED` from a plain
connection. In the same change, liveness moved to the peer port, because a member that has not yet had a quorum does not answer clients. Both tests then passed unchanged.

## The rolled-back member, again

The case that remained was tried, and is worse than a lost write. With C behind and A rolled back, A and C elect a leader; B returns with the
only good log, finds a quorum, and deletes it. Edges then serve two different segments under one number. A relative: two replaced machines have no
`.enrolled` file, so they found an empty etcd, and the survivor deletes its log in the same way.

A and C cannot tell, from their logs, a rollback from a power cut that stopped all three at once. So either they wait for B, or something outside
the log must speak for the disk.

| Option | Outcome |
|---|---|
| Always wait for all three | Safe, but two crashed processes would then need the third machine as well. |
| A high-water mark outside the data folder | Needs a process beside etcd to keep it current, and a restored machine rolls it back too. |
| **A fingerprint that no copy keeps** (boot id, and a file's inode and change time), **and otherwise wait for all three and compare logs** | Chosen. A crash costs nothing more. A reboot without a quorum needs every member, or the operator's word. |

When all three are present, starting all three is still wrong: the two older logs can elect one of themselves. Only the two newest start, and
the third rejoins. Comparing means reading etcd's log, which is three protobuf messages and 60 lines.

Two failed runs changed the design:

- The sole survivor was first started with `--force-new-cluster`, and lost a segment that it held. That option drops entries past the commit index
  *on disk*, and etcd does not flush a change of the commit index alone. Now an empty member comes back under its old id and votes for the survivor,
  which commits its whole log and never runs as a single copy.
- A log from before a new founding was not recognised as foreign. etcd derives its cluster id from the token and the peers' URLs, which were the
  same, and the new log had already passed the old one's index. The founders now agree on a random number for the token.

Going on from a sole survivor is not automatic. It may have been behind, and nothing that is left can show whether it was.

## A full etcd

Reads go on working, so the origins stayed current and healthy while every write failed. They now read one member's status every second. Clearing
the alarm proves nothing, since the next write may raise it again, so health returns only after a write. Compaction moved from the origins into
the members' own settings: it then cannot touch an etcd that is not ours, and goes on while the origins are down.
