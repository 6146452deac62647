# Which segments a session has had

This is the design of 0.7.0. [Counting from the stored set](ads-from-the-stored-set.md) has replaced it.

An ad's later events count only for a viewer who has had all of it so far. Release 0.6.0 counted every tail. The hard part is that one edge cannot see what another has sent.

## Three guesses that failed

Each passed its own tests, and then a tester, a model, broke it.

| Attempt | What broke it |
|---|---|
| Note where unbroken play began, and take a jump that the time away cannot explain for a seek | A skip of five segments passed for play elsewhere. A failover voided an ad that began just before the join. |
| Also tell the replicas of each missed ad, and ask them whether another edge has had a lease in the last 10 s | Three whole ads were not counted, and two tails were. Every story found a hole in the flags. |
| Keep the set of segments that were asked for here, and guess only at the rest | [A pause](bugs/ad-was-void-after-a-pause.md) outlasted the replicas' memory, [a fast player](bugs/ad-was-void-at-several-edges.md) outran the guess, and [a request](bugs/unsent-segments-counted-as-had.md) counted whatever its answer. |

## What is built

Edges share the fact itself. Each lease round in a match with ads carries the ranges that the session has been sent, and those in which it got something else. Replicas keep the union in memory, and send it back only for a session that has had several edges.

An edge that dies has not told its last few segments. So each round also *claims* the eight after the one that was last asked for, and an ad's picture waits for a round unless the replicas hold a claim that covers it. Live play always stays within its claim, so it needs no round of its own. Other edges take a claim as sent. It ends when the viewer has stopped asking, or, for a failed edge, once three new segments have shown how far it got. Nothing is claimed for a viewer [who gets the CDN's video or slates](bugs/dead-edge-claimed-the-cdns-segments.md).

A segment with an event that finds a gap waits for one round, in case another edge has filled it. So does one that rests on a living edge's claim. What an edge says it has sent [outranks what another presumed](bugs/presumed-segment-outranked-a-slate.md). The edge of a join [tells the replicas of it](bugs/age-of-a-join-stood-for-its-history.md), so an empty history can be told from a lost one. If nobody can know, the viewer has the benefit of the doubt: [the manual](../docs/ads.md#counting) lists the cases.

| Option, by reading | Why it was not built |
|---|---|
| Tell the replicas of every segment before it is sent | It is exact, but all video in a break would wait for a round, in the middle of the burst. |
| Let a claim reach to the next segment that is known to have been sent | A hedge's copy would end the claim of the edge that is still playing, and a failover would then void the ad. |
| Let a dead edge's claim stand for good | A viewer who rewinds would earn tails within it for half an hour. |
| Store the ranges in the session's record | Every segment would become a write, and 0.6.0's replicas would drop it. |
| Send an overtaking request's receipt later, once the gap is filled | It is exact, but released players take a box's receipt to be that segment's, and ignore any other. |

**Cost.** In a match with ads, each session adds about 20 bytes to a round, and a replica keeps about 200 bytes for it for 30 minutes. Both are by counting. A seek, a return from a pause, or every eighth segment of fast play takes a round of its own, which only video in a break waits for.

**Not covered.** An edge that is cut off from the replicas goes on sending house ads. If its viewer moves more than eight segments later, in the middle of an ad, the rest of that ad earns nothing.

## What its tester found

A model found six ways in which a whole ad still lost events. In each, a rule that was meant to keep a tail from counting took doubt for knowledge.

| Story | Cause | Now | Test |
|---|---|---|---|
| During an upgrade, a viewer rewinds to an ad that ran at its join | The benefit of the doubt was withheld from any ad that began before the join. | That rule is gone. An empty history is believed only if it goes back to the join. | `so_does_one_that_ran_at_the_join…` |
| After a failover, a player first retries an earlier segment | The first picture ended the dead edge's claim. | It takes three new ones. | `a_retry_after_a_failover…` |
| The replicas have restarted, and the viewer goes on through a balancer | The second edge took the first one's empty report for a history. | Only a picture is one. | `an_ad_that_the_replicas_know_nothing_of…` |
| A request overtakes two others just after a seek | Overtaking needed the segment before the gap. | It does not, so a seek onto an ad's second or third segment can earn that one event. | `and_after_a_seek_to_the_ads_start` |
| A viewer pauses in an ad at the last edge of 0.6.0, which is then upgraded | Edges asked only whether the cluster was mixed now. | They believe viewers for 30 minutes more. | It needs the old program. |
| During an upgrade, a live viewer behind a balancer takes one segment from an edge of 0.6.0 | Allowance for old edges was made only when a request arrived, and another edge's claim hid the gap then. | It is made when the picture is sent. | It needs the old program. |
