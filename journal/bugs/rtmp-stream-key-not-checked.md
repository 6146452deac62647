# `ingest --listen` put a caller with the wrong RTMP stream key on air

**Found by** the tester of the known leads, a model.

**How it showed.** A caller with another key came first. Viewers got its picture, and the right caller was refused a
connection.

**Cause.** FFmpeg's listener takes one connection and closes its port. It only logs a warning if the stream's name
differs.

**Fix.** `ingest` answers RTMP calls itself, side by side, and hands FLV to FFmpeg only once a caller has asked to
publish under the URL's path. Others are told `Wrong stream key` and hung up on.

**Options,** by reasoning. Watching FFmpeg's log for its warning fails open: a caller that never says `publish` causes
none, and a silent one holds the port. A relay before FFmpeg's listener needs the same parser, and leaves a second
port open. librtmp has had no release for years.

**Tests.** `test_rtmp_from_the_caller_with_the_stream_key`, in `tests/encoder/test_ingest.py`, and `rtmp_session`.
