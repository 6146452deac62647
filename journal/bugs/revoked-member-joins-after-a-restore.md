# A member who was revoked after the backup joins just as a restored cluster starts

Open. **Found by** CI, under the sanitizers.

**How it shows.** The join can succeed.

**Cause,** from reading. It seems that edges admit joins before the saved revocations are back in the map.

It has no test yet.
