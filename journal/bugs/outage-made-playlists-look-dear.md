# An encoder's outage made edges with idle links refuse joins

**Found by** the crowds' tester, a model.

**How it showed.** While the encoder was away for 24 s, the limit fell from 2,250 to 227, and 32 of 100 joins were refused.

**Cause.** All bytes sent were divided by the segments sent. Playlists go on in an outage, and segments do not.

**Fix.** Segments' bytes are divided by segments, and other bytes by viewers.

**Test.** `room.playlists_in_an_encoders_outage_are_charged_to_all_who_fetch_them`.
