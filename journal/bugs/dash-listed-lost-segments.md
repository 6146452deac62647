# DASH listed segments that the archive had lost

**Found by** the tester of where features meet, a model. HLS marked 64 segments as gaps, and the manifest listed them all.

**Cause.** The timeline ignored gaps. A period's numbers are consecutive, so it cannot leave any out.

**Fix.** A period ends before lost segments, and another begins after them.

**A wrong guess.** At first each period kept its true time, with a hole of 64 s between them. dash.js and Shaka both stopped there. Earlier periods now move up to close the hole, which leaves the live edge in place, and both play on from 95 to 128.

**Test.** `dash.lost_segments_lie_between_two_periods`.
