# A bucket's redirect was taken for "stored"

The model that tested protocols answered one page's uploads with 307. The head then named an index that was nowhere, and the whole replay got 503.

Every status under 400 passed, and the index had one copy. A redirect is now a failure, for every download that does not follow it. Each disk keeps the index, and a lost one is made again from the pages.

The tests are `ScriptedBucket.ARedirectIsNotStored` and `ArchiveFaults.ALostIndexIsMadeAgainAndALostPageIsAGap`.
