# A trimmed page stopped a restored replay

The model that tested backups restored a match whose oldest pages had since left the bucket. Its timeline and long playlists got 503.

A bucket's 404 counted as a passing failure. A page that the bucket and every origin lack is now a gap.

The test is `ArchiveFaults.EveryDiskKeepsTheIndexOfABucketsPages`.
