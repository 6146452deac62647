# The server of a recorded playlist is down for 2 s under `ingest --end`

Open. **Found by** a tester of the origins' and tools' fixes, a model.

**How it shows.** The match is ended early, and the command exits with 0.

**Cause,** from reading. FFmpeg skips the segments that fail and reports the end, which `ingest` doubts only for a live input.

It has no test yet.
