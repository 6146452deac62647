# A dozen stalls of etcd hid a loss from a late witness

**Found by** the tester of the fixes to [the witnesses](../witnesses.md), a model, before they were released.

**How it showed.** The origins' disks went back while the edge that had seen the lost segments was down. etcd then stalled twelve times for 3 s. The edge returned, and reported nothing.

**Cause.** Each origin writes a start after each stall, and etcd kept only the latest 32. Those that had followed the loss were pushed out.

**Wrong at first.** etcd also kept 32 earlier starts of processes, which no stall pushed out. That mended the tester's story, but enough restarts still blinded a witness, and so did stalls if no origin had restarted at the loss.

**Fix.** No start is forgotten. One that leaves the latest 32 moves to a key that names its revision. A witness whose history ends before those 32 keeps that history, and reports its revision and its last start.
An origin looks up that stretch, and announces what it finds. If that is anything but the witness's own last start, writes were lost.

**Cost.** etcd keeps about 100 bytes for each start, for as long as the store lasts. An origin reads one more small range for each late witness, up to 16 a second. That was not timed.

**Tests.** `LateHistory.*` for the witness, and `late_edge.*` on real processes.
