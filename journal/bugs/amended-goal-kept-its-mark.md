# A goal whose time was amended kept its place on the seek bar

**Found by** the model that tested a match day.

**How it showed.** A goal sent a minute late, and then amended, stayed marked a minute late. One reported after an encoder's outage was marked too early.

**Cause.** A mark was reused by `seq`, and placed by dividing the goal's age by one segment's length.

**Fix.** A mark keeps its goal's time, and is placed again when that changes. It is placed by the seals' own times, for the five minutes that origins keep. Before those it is still estimated, so an outage there moves it.

**Test.** `goal_marks_test.cpp`.
