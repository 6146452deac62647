# Losing an encoder with its region stalled viewers

**Found by** a model, with two real `ingest`s in different regions.

**How it showed.** With origins 150 ms apart, viewers waited up to 22 s for the twin. With five tracks the video stayed 19 s behind.

**Cause.** Each track of each encoder cost a write to etcd, and so did each second copy of an upload. The standby fell behind, and could not take over until it had caught up.

**Fix.** [A segment's tracks share a write](../one-write-for-a-ladder.md), and the origins' waits allow for their distance. A repeat from a twin that stands by now gets 409 even if that twin was once live. It got 200, which told `ingest` to stop starting each part with a key frame.

**Test.** `FarLadder.LosesNoFrameAndStallsNoViewerWithTheLiveEncodersRegion`.
