# A wiped origin was healthy while its disk refused the archive

**Found by** a model that tested the fixes to the archive.

**How it showed.** `/healthz` passed, which is leave to stop the next origin, although `status`, `add` and `remove` objected.

**Cause.** Health waited only for pages that had yet to be tried.

**Fix.** It also waits for those that the disk refused. So an origin that restarts with a full disk and missing pages is unhealthy until it has room.

**Test.** `ArchiveFaults.AWipedOriginIsNotHealthyWhileItsDiskRefusesThePages`.
