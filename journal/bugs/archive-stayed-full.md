# The archive did not resume after a shortage of room

The model that tested regions filled two disks for seven minutes. No page was archived again, and 46 later segments got 410.

Old pages were dropped only when a new one was stored, which needed room. The waiting segments also raised the room that was asked for. A page that is refused now trims the archive by a write to the head alone. The reserve counts only the last five minutes of the live store.

The test is `ArchiveFaults.OldPagesAreDroppedWhileNoNewOneFits`.
