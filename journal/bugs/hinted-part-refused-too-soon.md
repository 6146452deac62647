# A hinted part was refused while the playlist that withdraws the hint was held

**Found by** the tester of players, a model. Media3 1.4.1 died of the fourth 404.

**How it showed.** An encoder died in mid-segment. The next part got 404 as soon as the segment closed short, but the blocked reload was answered only with another encoder's
first part, 3.2 to 6.8 s later. Media3 asks again after 0, 1 and 2 s until a playlist withdraws the hint.

**Fix.** That 404 waits on the same condition as the reload, and for as long. It applies only to the one part that can have been hinted, and only to a request with no `wait`. A player that
sends `wait` follows no hints, and uses the 404 to go on to the next segment.

**Options, by reading.** Answering the reload at the close breaks HLS, which says to hold it for the next segment's first part. Answering the hint with that next part would give
one part two URLs, and a player that also fetched the listed one would play it twice.

**Test.** `bands_in_parts.a_hinted_part_is_refused_only_once…`. The tester's script, which imitates Media3's requests, passes. Media3 itself was not run again.
