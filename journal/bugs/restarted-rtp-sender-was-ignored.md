# `ingest` ignored an RTP encoder that had restarted

**Found by** the second tester of connectors, a model. No segment came of 40 s of good video.

**Cause.** A sender starts at a random sequence number, and FFmpeg drops whatever is behind its last one, whoever sent it. `ingest` watched for silence only over TCP.

**Fix.** An RTP input that gives nothing for 2 s is closed and opened again. A second connection beside it could not have the port. I first mended only that, and the test still failed.

**Option,** by reading. With `reorder_queue_size=0` FFmpeg follows new numbers, but no longer puts packets in order.

**Test.** `test_an_rtp_sender_may_start_again_with_lower_numbers`.
