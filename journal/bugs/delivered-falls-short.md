# `delivered` falls short after a crash, and does not say so

**Open. Found by** a model, in [the runs on deliveries](../deliveries-and-erasure.md): 520 of 600.

**Cause.** An edge gathers deliveries for about 10 s before it writes them, and a killed one takes those with it. Nothing records that
they existed, so the answer cannot say that it is short.

**What was tried.** Nothing yet. Writing each at once would cost a write for each segment sent, for a figure that is no part of a bill.

**Test.** `Accounts.KnownIssueDeliveries…`, an expected failure.
