# Three procedures failed when edges had other names or certificates

**Found by** an operator tester, a model, who followed the manual.

| What failed | Cause | Fix |
|---|---|---|
| `rotate https finish` always refused if the edges had a public certificate. | It dialled every node, trusting only the new authority. | It dials those under the cluster's own. |
| With `ca_file` set for the edges, no command reached an origin. | It replaced the cluster's own authority. | Commands trust `keys/trusted.pem`, which holds both. |
| After a new `public_url`, `undrain` failed. | A host's certificate named only the host, and was never issued again. | It names its nodes' public URLs, and `keys` replaces one that does not. |

**Tests.** `Keys.TheHttpsAuthorityRotatesThoughAnEdgeIsUnderAnother` and `Keys.AHostsCertificateComesToNameANewPublicUrl`.
