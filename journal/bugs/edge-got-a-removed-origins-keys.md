# An edge on a removed origin's host was given etcd's key

**Found by** the model that tested rights.

**How it showed.** After `remove`, and `init --add` of an edge on the same host, that host's folder had etcd's key, written afresh.

**Cause.** A removed node counted among its host's needs, so long as the host had any other. That also gave out its mesh keys, the bucket's credentials and its public name. A removed edge kept its share of the host's cores.

**Fix.** Keys and certificates are made from one list of the nodes in service, and files that a host no longer needs leave its folder. The folder also names the host's removed nodes, so that `start` and `restore` pass over them.

**Test.** `HostKeys.AnEdgeOnARemovedOriginsHostGetsNothingOfTheOrigins` and `HostKeys.ARemovedEdgeTakesNoShareOfItsHost`.
