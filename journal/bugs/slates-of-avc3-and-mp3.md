# A blackout refused `avc3` video, and put AAC in an MP3 track

**Found by** the tester of rights, a model.

**Cause.** A slate took its parameter sets only from an `avc1` entry, and took every `mp4a.40` codec for AAC.

**Fix.** It takes them from either entry, or from the samples, and tells AAC by the rule that tracks do. AAC in 5.1 gets silence too. HEVC and other sound still get 403, since a slate of each needs an encoder of its own.

**Test.** `tests/media/slate_test.cpp`.
