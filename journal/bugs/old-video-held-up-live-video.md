# Old video held up live video

The model that tested regions put thirty viewers at each site two to four minutes behind a match of 6 Mbit/s, with 100 Mbit/s from the origins. Of 192 live segments, 160 were over 2.5 s late. With `rewind_s`, 112 of 168 were.

Without an archive, old segments came on the feed's own channel, ahead of live ones. With one, every edge fetched from every origin, and twelve connections competed with the one for live video. Timers asked again while answers were still arriving.

All old video now takes the archive's channel, through one gateway in each site, which has a budget of bytes in flight. Nothing is asked for again while its bytes arrive. A budget at each edge was weighed, but
each would need at least one fetch, and 25 connections would leave live video a 26th of the link. The cost is one more hop within the site, and one edge's link for all of a site's old video.

In one run of each story no live segment was late, the worst took 0.6 s, and 3% of the other viewers' requests got 503. The tests are `old_video.never_puts_a_second_of_bytes_ahead_of_live_video` and
`OldVideo.StaysOffTheFeedsChannelsThoughTheMatchHasNoArchive`.
