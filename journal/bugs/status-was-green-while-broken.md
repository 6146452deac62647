# The status was `ok` while edges, etcd members, totals or the feed were in trouble

**Found by** the operator and install testers, both models.

**How it showed.** `status` exited 0 in each of these cases.
- An edge on a full disk failed `/healthz`. Once four of five edges did, and all totals got 503.
- An etcd member hung, and no alert fired. The next origin host to be stopped took all video with it.
- The feed was 37 s behind at every site.

**Cause.** Each view of health had its own list of troubles. An edge reported only its feed, an origin used whichever member answered,
and nothing in the status looked at totals or disks.

**Fix.** Each node reports its own problem, and each origin asks every etcd member for a linearizable read once a second. The snapshot
adds the network's problems. `status`, its exit code and the control room show that one snapshot, and each kind has an alert.

A report is up to 3 s old, so `status` waits that long for a `degraded` to clear. Otherwise it would fail just after a start, as it
did once with a wait of 2 s.

**Options.** None was run but this one. Failing `/healthz` for these troubles would let a load balancer take every edge out for a
fault elsewhere. If each origin asked only its own member, an etcd that the operator runs would go unwatched. An audience that needs
every site leaves the network's state alone, since `degraded` would hide `full` and `slow`.

**Test.** `Status.AnEdgesOwnTroubleDegradesItsSiteAndIsNamed` and the five tests after it, "faults that viewers do not notice have used
up the slack" in tests/alerts, and "names an unhealthy machine" in tests/control_room.
