# Why the promises hold

Each rule below closes one way of breaking [a promise](../docs/guarantees.md). They are gathered here so that a change can be checked
against all of them. [sealing](sealing.md), [preference-order](preference-order.md), [ledger-handover](ledger-handover.md) and
[ledger-audits](ledger-audits.md) tell how they were chosen.

| Rule | What it prevents |
|---|---|
| A seal is written once, by compare-and-set, and overlays are pure functions of it | Two nodes disagreeing about a number or its events |
| A write needs a majority's flush, and a read asks enough replicas to overlap every majority | Losing or missing a confirmed write |
| A replica grants each version once, and only above those that it has granted | Two choices with one version, or a late one winning |
| An edge may use preferences for 3 s from *sending* the request that read them (a *lease*), and checks that for each segment | A woken or cut-off machine sending old preferences |
| A receipt is sent only below a *horizon* that a read quorum has been told, and a join that ends a session starts there if a replica is silent | A segment counting more often than its member may have sessions |
| A restarted replica flushes what it finds on its disk, and votes only after merging from the others | An empty, old or unflushed disk deciding an answer |
| A restarted replica waits over 1 s to merge. Flushes that take longer count only once each replica has shown that it has not restarted since (a *roll call*). | A write being confirmed by a flush that has since been lost |
| Old and new replicas vote jointly while a shard moves, and refuse requests made under an older map | A node with an old map reading or writing in the wrong place |
| No replica votes in a new shard until the map says that it is founded | Losing a write when a replica that never came is replaced |
| A replica that a founding or a handover left behind has no vote until the map says that it has its copy | Taking its empty disk for a lost one, or a lost one for its own |
| A request belongs to one match's id, and an answer by name needs a copy that is confirmed recently enough | Ending, erasing or billing another match of the same name |
| Impressions are a grow-only set (a CRDT) | Counting a retry, a failover or a repair twice |
| Each shard reports only what a majority has flushed, and origins add one report for each shard | Totals that fall, or count a shard twice |
| A bill first closes each shard, by a stored record that also goes with every read. A closed replica confirms no receipt. | A receipt being confirmed that the final totals lack, whatever the clocks say |
