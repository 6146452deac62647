# Suspicions about the session store that were no new bug

Testers, all models, left these without a reproduction. Those that proved to be bugs have [entries of their own](bugs/README.md).

| Suspicion | Verdict |
|---|---|
| An `add` during a backup gives a false loss after the restore | Not shown. Backups were taken back to back while two machines were added, and one for each of three maps was restored on real processes. Each gave the exact total and no loss. A backup starts again if the shards change, and copies only [healthy edges](bugs/refilled-edge-healthy-before-its-flush.md). |
| A replica that gave up a shard, and later gets it back, is not marked as emptied | By reading, it need not be. The handover that took the shard away moved all that it had confirmed, and it confirms nothing new until it has flushed what it fetched. |
| A segment was confirmed six or seven times, with a lossy edge and none dead | That fits [the member limit's old fault](bugs/member-limit-trusted-too-few.md). Its invariant holds on 500 new seeds, which include loss and delay. |
| A dead site's repair took 41 and 47 s among other faults | That fits [handovers that waited without limit](bugs/short-shards.md). It was not run again. |
| A survey takes the fullest answer | [Mended](bugs/stretches-from-the-wrong-replica.md). |
| A join got "This site cannot hear the others" among drains | That fits [edges whose last viewers had left](bugs/leavers-looked-like-a-cut.md). |
| An old session's edge answered 503 after one upgrade from 0.3.0 | Not reproduced: `released_format_2.*` plays such sessions. |
| Exports that page within a shard were never tried | `Accounts.TheExportListsEverySessionOnce…` does that. |
