# While one of two name servers was silent, a restarted origin host did not rejoin

**Found by** the install tester, a model.

**How it showed.** Every look-up succeeded, after the resolver's usual 5 s. 90 s after its start, the host's etcd member still
waited for the others, which were running. Stopping a second origin host then stopped the video.

**Cause.** Every connection looked its name up afresh, within its own deadline. The member's probe allows 500 ms, and an origin's
call to etcd 2 s, so no attempt could ever succeed.

**Fix.** A process remembers each name's addresses, even from a look-up whose caller has given up. It dials them at once, and
looks the name up again in the background. etcd does its own look-ups, so it is started with a resolver time-out of 1 s.

**The rest.** etcd makes about nine look-ups in a row as it starts, so the member is back 13 s after its host, and the origin
beside it was healthy after 10 s. A script that then stopped a second origin host left etcd without a quorum, and one segment was
2.2 s late, in 4 runs of 4. An origin that has just started is now unhealthy while the member on its machine runs and has yet to answer.
It serves requests all the same. To stop a second host before then is still two faults.

**Options.**
- Starting deadlines after the look-up would make every reconnection wait 5 s, and a failover with it.
- The resolver's `rotate` would halve etcd's wait, but breaks hosts whose second name server does not know the private names.
- Waiting for the member whether or not it runs would keep a working origin unhealthy for as long as its member was broken.

**Tests.** `NameCache.AKnownNameNeverWaitsAndIsRefreshedInTheBackground` and `etcd_recovery.a_restarted_origin_machine_is_not_healthy_until_its_member_has_joined`.
