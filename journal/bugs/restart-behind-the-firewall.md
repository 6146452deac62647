# `restart` could not run with the ports opened as the manual says

**Found by** the operator tester, a model.

**How it showed.** It waited for 300 s and said "etcd0 is not healthy", while `status` showed all well.

**Cause.** It dialled each member from the operator's machine, and the manual opens those ports only to the origin hosts.

**Fix.** It reads the members' health from the origins' status. It dials them only if the origins are of 0.4.0, which do not report
it: to skip the check would make the upgrade the one restart with no guard.

`rotate etcd` dialled them too, to try a certificate that no origin has yet. We first thought that an origin could not stand in, since etcd does not
say which authorities it loaded. But our own program starts etcd. It now notes a fingerprint of those files, and the origin beside it shows that as a
metric while the member answers. The command dials a member only if its origin does not vouch for it.
`Keys.EtcdsAuthorityRotatesWithTheMembersPortsClosedToTheOperator` shows it.

An upgrade tester, a model, found that the error for origins of 0.4.0 did not name the port. It does now, and `waiting_test.cpp` checks that.

**Test.** `maintenance.a_rolling_restart_stops_no_origin_host_while_an_etcd_member_is_away` covers the check through the origins. `Restart.ItNeedsNoAddressOfAnEtcdMember`
shows that no member is asked.
