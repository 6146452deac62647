# A join token got a certificate for an origin's name

**Found by** the model that tested upgrades.

**How it showed.** A host that gave an origin's URL as its `--public-url` was issued a certificate that commands and publishers accept for that origin.

**Cause.** The enrolment server compared only `--host`, and only with the other nodes' hosts, letter for letter.

**Fix.** Each name that the certificate would have is compared with those of every node in service and every service in the settings, whatever its spelling. Wildcards are refused. Two edges can no longer join with one URL.

**Test.** `HostKeys.AJoiningHostMayAskOnlyForNamesOfItsOwn`.
