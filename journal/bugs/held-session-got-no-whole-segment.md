# A shared session whose players took parts got no whole segment

**Found by** a checker, a model. A session that is on several screens is held to one screen's video. With whole segments it got 1.1 screens, and with streams or parts none.

**Cause.** Each part was charged and refused by itself. The players' first parts used up the ration, and every stream was then reset at its second.

**Fix.** A first part pays for its whole segment, and later parts draw on that.

**Options.** Letting every later part through would let a crowd fetch most of the video with no limit.

**Test.** `screens.a_crowd_that_takes_parts_gets_whole_segments_for_one`.
