# The age of a join stood for what the replicas knew of it

**Found by** two testers, both models: one of clients, and one that checked its record of requests against the promises.

**How it showed.** An app joined, and opened the stream 30 s later in the middle of an ad. Six viewers of six were billed for its completion. So was a replay's viewer who sought into an ad at another edge than its join's.
The other way round, ten viewers joined just before an ad, the cluster lost power in the middle of it, and none was billed for the rest.

**Cause.** The replicas answer alike for a session that has had no picture and for one that they have forgotten. Edges told the two apart by whether the session had joined in the last five segments.
That is too short for an app that opens late, means nothing once the match has ended, and stays true through an outage in which no segment is published.

**Fix.** The edge of the join tells the replicas of it, in the session's [report of pictures](../which-segments-a-session-has-had.md). It does so once, so replicas that restart lose that word with the rest.
An empty history is believed only if it goes back to the join. The rule of five segments is gone.

| Option | Result |
|---|---|
| Believe an empty history for the 30 minutes that replicas remember | By reading, it makes the power loss worse. A token also has no time of joining. |
| A round of its own for every join | It works, but adds rounds to the rush at kick-off. `restless_crowd.nor_when_a_second_is` had late segments in 12 seeds of 96, against 9 before, and one of the four that CI plays was among them. |
| A round of its own only once the match has had a break | This is built. Until then no ad has a middle to come into before the usual round leaves. That test has late segments in 8 seeds of 96. |

**Cost.** It was not timed. After a match's first break, joins take a round, which those within 2 ms share and nobody waits for. Replicas also keep about 200 bytes for a session that never plays.

**Open.** A join is told only if the match has a creative, so that matches without ads pay nothing. One who joins before the first upload, and whose first picture since then is in mid-ad, can earn the tail:
`ad_failover.known_issue_one_that_joined_before_the_first_upload_does`.

**Tests.** `ad_failover.a_session_whose_first_picture_comes_late…`, `and_one_that_began_just_after_the_join` and `past_break.nor_does_one_that_seeks_into_an_ad…`.
Two older tests, `an_ad_that_the_replicas_know_nothing_of…` and `so_does_one_that_ran_at_the_join…`, took a session that opens late for one that had been forgotten, and so required the fault.
They now use a session of which no replica has heard, and expect the same.
