# Open: the screen limit cannot tell players apart

**Found by** the model that wrote the limit, and the model that tested rights.

**How it showed.** Screens that play far apart are not found. One player that goes on taking every segment three times is held. The last player of a crowd stays held while it retries to fill its buffer.

**Cause.** Requests do not say which player made them, so the limit counts copies within a short memory, and counts refusals too.

**Why it is open.** These were judged by reading, and none was built. A memory of the whole match would find distant screens, but also a viewer who watches a half three times, and would cost every session a counter for each segment. A limit on the rate would stop a viewer who catches up. Not counting retries fails because one player that fails over across three edges looks like three screens. Ending each hold after a while would give a crowd its video back until it was found again.

**Test.** The three `known_issue` cases of `screens_test.cpp` are expected to fail.
