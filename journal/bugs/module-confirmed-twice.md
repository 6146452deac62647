# `onConfirmed` ran again for segments that were watched again

**Found by** the model that tested viewing.

**How it showed.** There were 14 calls for 8 impressions. The service's count was right.

**Cause.** The only memory of a receipt was in the player's buffer, which a seek empties. The watch page hid that with a set of its own.

**Fix.** The session keeps that set, and `toJSON()` carries it.

**Test.** `tests/web/seeking.test.js`.
