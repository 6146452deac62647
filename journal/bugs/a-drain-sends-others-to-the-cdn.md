# A drain sends other edges' viewers to the CDN

This bug is open.

**Found by** the fifth tester of clients, a model.

**How it shows.** Links are full, and one of four edges, with 90 apps, is drained. Of the 27 viewers with overlays at the other edges, 9 go to the CDN and stay there, and 8 newcomers get their places. They lose about 100 impressions in 20 s, which the newcomers mostly earn. Nothing is late.

**Cause.** A move reserves a place, which counts in `live_here()` until its first request says `cdn=1`. `cdn_overflow::shed` finds the link overfull meanwhile. That is not the whole cause, as the attempts show.

| Attempt | Viewers who lost their overlays, in each run |
|---|---|
| [Redirects keep `cdn=1`](redirects-dropped-the-query.md) | 9 of 27 |
| `cdn_overflow::shed` also leaves out reservations | 1 of 30, and 2 of 27 |
| So does the length of the queue in `segment_handler::shed` | 0, 2 and 2 of 27 |

The last two were undone, since what sends the remaining viewers away was not found. They also failed `few_viewers.a_cdn_takes_as_many_as_the_link_cannot_send_a_backlog_to_in_time`, whose viewers make no request and so count as reservations.

**Test.** `cdn_queue.known_issue_places_reserved_for_viewers_who_have_not_come_send_others_there` is expected to fail.
