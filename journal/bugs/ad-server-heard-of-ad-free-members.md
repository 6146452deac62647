# An ad server was asked about ad-free members

A local VAST server heard 27 requests from a cluster in which 26 viewers could get ads. The other was a member whose token has `"sponsors": []`. That member saw no ad, but a third party was told their address and user agent.

The entitlement was checked where ads are shown, and not where they are decided. Edges now keep no decision for such a session. The check was on a running cluster, and no test in the repository covers it.
