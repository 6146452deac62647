# The feed collapsed on links to the sites that had twice the room that it needs

**Found by** the install tester, a model.

**How it showed.** A match of 2 Mbit/s went to three sites, each over 4.5 Mbit/s. After 40 s viewers were 28 s behind,
and each link had carried 22 MB for 10 MB of video.

**Cause.** An edge that hears of a segment and lacks it waits for as long as 82 Mbit/s would take, and 120 ms more. It
then asked for all of it, and asked another node every 300 ms, though the first copy was arriving. The copies slowed
each other, so the requests never stopped.

**Fix.** The mesh says whether a message is part of the way in (`transport::receiving`), and an edge asks for nothing
while a base is. A message that has had no byte for 500 ms does not count, so a sender that freezes in the middle of one
delays the repair by that much. The same links now carry 11 MB for 10, and viewers keep up.

**Options.** A lower assumed speed would delay every repair and still fail on some link. Backing off between requests
was not needed once none is made beside a transfer, and would slow the repair of plain loss.

**Test.** `shipping.a_base_that_is_slow_to_arrive_is_not_sent_again`.
