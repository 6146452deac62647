# With origins 150 ms apart, a twin took over too late when a region was lost

**Open,** in part. Six causes are mended, but a takeover is still late after about a quarter of these losses.

**Found by** a developer, a model, with `experiments/regions/twins.py`. Two `ingest`s sent 16 tracks, and the live one's region was killed, frozen, cut off and wiped. No frame was lost, but in 4 losses of 16 a viewer waited over 4 s between segments, and once 6.1 s.

**The wrong guess** was a slow election, or a shortage of processors. A build that logged each upload, call to etcd and seal showed a wait of 5.4 s after an election of only 0.86 s.

| Cause | In the trace | Fix |
|---|---|---|
| `ingest` went from a silent origin to the one after it in its list. A twin soon prefers the live encoder's origin, so its own came last. | 1.1 s | The others are asked in the order given, which is the nearest first. |
| The wait of 1.05 s for the live encoder began again at each origin that the twin tried, and after any queue in `ingest`. The seal then came from the origin's own job, which raced with the next segment's uploads. | Up to 1.8 s | An upload states its `Touchline-Age`, and the wait counts from when it was made. |
| An election outlasts an origin's lease. Each of the 16 uploads then read etcd for itself, one after another, before a write that checks the head anyway. | 0.45 s a read | An encoder with an id needs no read. |
| A read that the own member had refused in the election was answered late by a far one, which then got the writes. | 0.45 s a write | A member that has answered a later call stays preferred. |
| A twin's renditions are verified only when it takes over, and that was done one after another. | 0.1 to 0.4 s each | They are begun together. |
| An origin that was not current again yet pushed no segment, so each site had to ask for it. | 0.3 to 0.5 s | It pushes one that was sealed within the last 2 s. |

The fixes were traced together, so what each gains by itself on real processes is known only from those traces. The same runs showed that [a returning encoder could hold up the live one](returning-twin-held-up-the-live-one.md).

**A wrong turn.** The first form of the fifth fix verified a segment in parts 15 times, once for nearly each of its tracks. The next trace showed it. No test counts verifications.

**Cost.** When both encoders work off a backlog, the first copy to be staged is used without a wait, so they can change places at each of those segments. No frame is lost by that.

**What remains.** After an election a takeover still needs 1.2 to 1.7 s, and the promise leaves about 2.7 s for both.

- The first write after it takes 0.6 to 0.9 s. The match's head is 85 to 145 KB with 16 tracks, most of it each track's last 64 spans, and each write has all of it. It seems to wait for TCP's slow start between the two survivors, and the gateway sends it up to six times. A smaller head is a new stored format.
- Putting 16 uploads in one write takes up to 0.3 s of processor time, as each copies the head.
- A vote that splits adds 0.6 s or more, and [etcd has no cure for that](../regions.md#elections).

[The runs](../twins.md#sixteen-tracks) are with the design.

**Tests.** `FarTwins` in `ladder_test.cpp`, `OriginClient.GoesFromASilentOriginToTheNearestAndSaysHowOldTheBodyIs`, `EtcdGateway.NorDoesOneToACallThatTheOwnOneRefusedDuringAnElection` and `regions.a_new_segment_is_pushed_by_an_origin_that_is_not_current_yet`. `election_test.cpp` has the expected failure.
