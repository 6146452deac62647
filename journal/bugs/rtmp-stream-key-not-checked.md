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

## That fix refused two inputs that had worked

**Found by** the tester of the ingest fixes, a model. A caller with the right key and a query, `live/key?x=1`, was told
`Wrong stream key`. With `rw_timeout=0`, which to FFmpeg is no limit, `ingest` exited with 2 as the caller started.

**Cause.** The query was compared as part of the key. A limit of 0 was taken literally, which also made the clean end
of a TCP input count as silence.

**Fix.** A caller's query is ignored unless the URL has one. A limit of 0 or less is none, for every input.

**Tests.** `rtmp_session.a_query_is_part_of_the_key_only_if_the_url_has_one`, `test_rtmp_with_a_query_and_no_time_limit`
and `test_a_time_limit_of_zero_is_none`.
