# Two alike encoders on one URL can be spliced

**Open. Found by** a model, by reading. A simulation then showed it.

**How it shows.** When one encoder's segment is lost, the other's takes its place with no discontinuity: A3, B4, A5.

**Cause.** Nothing in ffmpeg's requests tells two such encoders apart. A folder for each avoids it.

**What was tried.** Nothing yet.

**Test.** `Encoder.KnownIssueTwoEncodersThatAreAlikeOnOneUrlCanBeSpliced`, an expected failure.
