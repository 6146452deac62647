# A bucket that was slow or down lost video

The model that tested protocols gave a bucket 200 ms for each upload, and all but the first 13 pages got 410. The one that followed up leads lost three pages to an outage, while the disks had room.

Objects went one at a time, any failure began the page again, and segments waited for only five minutes. Pages now go to the disks first, and move to the bucket later, many objects at once. Those that are already there are not sent again.

The test is `ArchiveFaults.NoVideoIsLostToABucketThatIsDownSlowOrFickle`.
