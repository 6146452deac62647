# The CDN's tests counted on a crowd that had stopped watching

**Found by** a developer, a model, on a very busy host. A stock player got 200 from its edge where the test wanted 307.

**Cause,** by reading. The test filled the link with 80 viewers who each fetched one segment, and then took it for granted that the link stayed full. But an edge revises its limit every period, by what it has sent, and counts those who have been quiet for 4 s as quiet. The edge was right to find room.

**Fix.** Those who fit go on fetching each segment, and the stock player under test is the next to join after one that overflows. Its first request must be redirected, even one that is held.

Three bounds that had been loosened are back. No more viewers may get their video from the edge than 92% of the link carries. An overlay must be in the next segment once [the stay of 10 s](../../docs/cdn.md#who-goes-there) is over, and a stock player back within two. The first master under a shared URL is asked for once, after the match has begun.
Without that stay, the overlay was missing in one run, since a crowd that joins at once puts the link behind.

**Tests.** `tests/one_name/test_cdn.py` and `test_balancers.py`.
