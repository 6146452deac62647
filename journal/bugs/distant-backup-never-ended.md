# A backup from far away never ended, or outlasted etcd's history

**Found by** a later operator tester, a model, twice.

**How it showed.** 80 ms from the origins, with one HD match live, `backup` had fetched 1,311 files after 900 s, though the origins keep
790. With 12,000 keys at 150 ms it failed after 56 s: "required revision has been compacted".

**Cause.** Each blob and each 128 keys cost a new connection, one after another. That was slower than the match published, and each
expired segment started the list again with newer keys. etcd keeps a revision for 30 s.

**Fix.** An origin gathers 1 MiB of keys into each answer. Blobs are fetched 16 at a time, in rounds, and the keys are read again only
between rounds. Each round copies what was published during the last, so they shrink if the link is faster than the video. After ten the
command stops and says so.

**Options.** Dropping expired segments from the first keys would end on any link, but the backup would hold a head that no origin wrote,
perhaps with no segment. A copy of all keys held at the origin needs a lifetime and a limit of its own.

**Tests.** `ScriptedBackup.BlobsAreFetchedSeveralAtOnce`, `ScriptedBackup.OneThatCannotKeepUpWithTheVideoSaysSo`, and the size of an answer in
`backups.one_taken_with_a_site_down_brings_back_totals_and_video_after_every_disk_is_lost`.
