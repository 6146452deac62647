# An edge with write threads sent plain HD, which saved nothing

**Found by** [a benchmark](../hd-beside-other-servers.md#why-four-threads-may-send-plain).

**How it showed.** Near its limit, an edge with four threads sent thousands of plain segments.

**Cause.** Plain is sent if writing is the smaller part of a viewer's cost. The loop only hands a response to a write thread, and its wait for those threads was left out of that comparison.

**Fix.** That wait counts as writing.

**Test.** `room.plain_segments_save_nothing_while_the_loop_mostly_waits_for_its_write_threads`. The benchmark has not been run again.
