# A gateway's 404 became gaps

The model that tested copies had a bucket's proxy answer 404 for a second. Viewers got 410, and an edge listed gaps long afterwards. No release had this bug.

Any 404 counted as a missing object, and edges remembered missing pages. Only `NoSuchKey` counts now, and an edge asks again.

`ScriptedBucket.AMissingObjectIsToldFromAMissingBucket` tests the first. No test in the repository covers the second.
