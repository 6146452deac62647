# The watch page had dead ends, and gave wrong reasons

**Found by** two models that tested the pages in Chromium, and the model that tested where clients' features meet.

**How it showed.** A page opened in a blackout stayed refused once it was lifted. Play at the end of a rewindable match loaded for ever. A member revoked in a replay was told that the match had ended, and lost the button after pressing it. "Catch me up" left out a new goal. An outage showed "Back to live", and an idle retraction was announced.

**Cause.** In each case the page went by something that it had guessed or read earlier.

**Fix.** It repeats a join that a blackout refuses, plays an ended match from its start, and gives the refusal before the end. It reads the timeline when asked, takes the live edge from the session, and announces only the retractions that the origins do.

**Test.** `tests/web/blackout.test.js` and `tests/web/rewind.test.js` have the first three.
