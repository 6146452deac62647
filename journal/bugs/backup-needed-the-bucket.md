# A backup needed the bucket

The model that tested keys could make no backup while the bucket was down, and was told to bring the origins back.

A backup reads each index, which was only in the bucket. Every disk now keeps it.

The test is `ArchiveFaults.EveryDiskKeepsTheIndexOfABucketsPages`.
