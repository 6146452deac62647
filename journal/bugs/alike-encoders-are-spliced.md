# Two alike encoders on one URL can be spliced

**Open. Found by** a model, by reading. A simulation then showed it.

**How it shows.** When one encoder's segment is lost, the other's takes its place with no discontinuity: A3, B4, A5.

**Cause.** Nothing in ffmpeg's requests tells two such encoders apart. A folder for each avoids it.

**What was tried,** in simulation only. Neither is in the product, whose server does not yet give a request's address.
- Preferring the run whose last three uploads came from the same address. Behind a proxy with two addresses, it spliced encoders that their times had told apart, in 20 seeds of 20.
- Counting the address only if each of two runs has had all its segments, and at least four, from one of its own. Two hosts whose uploads raced were then spliced in
  0 seeds of 20, against 20 without it, and that proxy in none.

From one address no rule can work: "A4 is lost and B4 is early" and "B4 is lost and A4 is early" are the same requests at the same moments. Only the pictures differ.

**Test.** `Encoder.KnownIssueTwoEncodersThatAreAlikeOnOneUrlCanBeSpliced`, an expected failure.
