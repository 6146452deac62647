# A public certificate on the edges broke `backup`, `undrain` and `watch`

**Found by** the install tester, a model.

**How it showed.** With the origins under the cluster's own authority and the edges under a public one, as the manual advises, these failed
with "unable to get local issuer certificate". The manual's sample also gave the origins a certificate that did not name them.

**Cause.** If any node used the cluster's authority, commands trusted that alone.

**Fix.** Commands that read `cluster.json` trust the system's authorities too, as the nodes' own check does. `--ca-file`, etcd and key sets
still trust only what they name. The sample puts the certificate on an edge.

**Test.** `PublicCertificate.CommandsTrustItBesideTheClustersOwn`.
