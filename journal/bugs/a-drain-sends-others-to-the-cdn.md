# A drain sends other edges' viewers to the CDN

**Found by** the fifth tester of clients, a model.

**How it shows.** Links are full, and one of four edges, with 90 apps, is drained. Of the 27 viewers with overlays at the other edges, 9 go to the CDN and stay there, and 8 newcomers get their places. They lose about 100 impressions in 20 s, which the newcomers mostly earn. Nothing is late.

**Cause.** A move reserves a place, which counts in `live_here()` until its first request says `cdn=1`. `cdn_overflow::shed` finds the link overfull meanwhile. That is not the whole cause, as the attempts show.

| Attempt | Viewers who lost their overlays, in each run |
|---|---|
| [Redirects keep `cdn=1`](redirects-dropped-the-query.md) | 9 of 27 |
| `cdn_overflow::shed` also leaves out reservations | 1 of 30, and 2 of 27 |
| So does the length of the queue in `segment_handler::shed` | 0, 2 and 2 of 27 |

The last two were undone, since what sends the remaining viewers away was not found. They also failed `few_viewers.a_cdn_takes_as_many_as_the_link_cannot_send_a_backlog_to_in_time`, whose viewers make no request and so count as reservations.

**Fix.** [The list for seats](../who-fits.md) now says who goes to the CDN. It has no reservations in it, and it sends the last to have come. Before, a mean over all places decided, and whoever asked next was sent.
The length of a burst's queue also counted the requests of those who were already at the CDN, up to the number of places. It is now bounded by the list's viewers on the link.

**Tests.** `cdn_queue.places_reserved_for_viewers_who_have_not_come_send_nobody_there` and `nor_do_the_apps_of_a_drained_edge_when_they_come`. The tester's story was not played again on real processes.
