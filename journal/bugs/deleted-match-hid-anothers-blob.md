# A deleted match hid another's init or logo

The model that tested regions deleted one of two replays that shared an init, and an edge then gave 503 for the other's. The one that followed up leads did the same to a live match's logo.

An edge looked a hash up among the recalled pages of all matches, and tried only the first. It now goes on to the next page, and then to the live feed. A blob that a running match names never waits for the archive.

The test is `old_video.a_blob_that_two_matches_share_outlives_the_deletion_of_one`.
