# A deleted match stayed in the bucket

**Found by** a tester, a model, who read the code against AWS's account of ListObjectsV2.

**Cause.** The origin paged through a listing by `start-after`, with the last key that it had seen. S3 may answer with a truncated page that has no keys, as when it passes over many delete markers. The origin then had nowhere to go on from, and
reported that the server was not a bucket. Deleting and trimming began at the same page each time, so neither ever finished.

**Fix.** A listing goes on by `NextContinuationToken`. A token that is missing, or that comes twice, is an error, so a broken server cannot keep a thread in a loop.

The same reading found two answers that S3 expects a client to act on:

- A 400 with the code `RequestTimeout` means that an upload's connection stalled. It is now repeated at once, like a 503.
- A new bucket answers 307 until its name has spread. The request was repeated at the same address. It is now signed again for the `Location`, if that is under TLS or on the same server.

**Tests.** `ScriptedBucket.*`, in `tests/origin/bucket_shelf_test.cpp`. No real S3 was tried.
