# The tail of an ad that the viewer did not begin was counted

**Found by** the model that tested the new ad decisions.

**How it showed.** A viewer who joined or sought into an ad earned its later quartiles and its completion, so an ad could have more completions than starts.

**Cause.** An edge took every viewer that it first saw in mid-ad to have begun it at another edge, as after a failover.

**Fix.** An edge notes where a viewer's unbroken play began. If that was a join, or a jump that the time since its last request cannot explain, an ad that began earlier earns nothing. It is still shown, as it would be on television.

| Option | Verdict |
|---|---|
| Show the match in place of the tail | A wrong guess would cut a paid ad, and a player that fetches its buffer again would get other pictures. Not built. |
| Count a tail only if the replicas know of its start | An edge that dies has often not told them, so a failover would void true counts. Not built. |
| Tell the replicas of each start that was missed | The next edge's lease can be 3 s old, so video would have to wait for a read in every segment. Not built. |

**Wrong at first.** The tester of this fix, a model, found two faults. A skip of five segments passed for play elsewhere. And a failover voided an ad that began just before the join, although a player starts a few segments behind. `a_skip_of_ten_seconds_is_a_seek` and the next test show them.

**After a change of edge, or a short skip.** Both looked like play at another edge, so the tail still counted.

- An edge that sends a part of an ad that earns nothing now tells the session's replicas, once for each ad. They keep that in memory for two minutes, and pass it on in every lease round. A new edge needs such a round before it serves anyway, so no video waits. This is the third option above, without its read in every segment.
- When a viewer passes over segments in a break, its edge asks the replicas whether any other edge has had a lease for it in the last 10 s. If none has, it skipped. That segment waits for the answer, for at most 400 ms.

**Wrong again.** The tester of that, a model, found three whole ads that were not counted and two tails that were. The edge kept a few flags about the viewer's last seek, and each story found a hole in them. It now keeps the set of segments that the viewer has asked for, and a segment earns only if that set has all of its ad before it.

| Story | Now |
|---|---|
| A viewer lands in an ad, goes back, plays it whole and changes edge | A segment that earns withdraws the word that its ad was missed. |
| A request overtakes the ad's first | After a gap of one or two segments, it waits 300 ms for them. One that is answered before they come looks like a skip, and loses its event. Release 0.6.0 counted that, and every skip with it. |
| A joiner plays at another edge first | The edge of the join asks the replicas too. |
| A viewer sees an ad begin and skips to its end, or steps back into one | The gap is in the set. |

`past_break.*` shows these. An edge that sent all of the ad so far goes by that. Otherwise the word of an edge whose hedge the player never used can void a true count, which is the safer error.

**Open.** A viewer who jumps into an ad at an edge where it has no place, or within 10 s of using another edge, still earns the tail. So does one who leaves an edge before its word has reached the replicas.
Asking about every arrival was rejected, by reading: each question searches 10 s of rounds, and a lost site would bring thousands at once. `ad_failover.known_issue_a_jump_into_an_ad_at_a_new_edge_earns_its_tail` is expected to fail.

The tester of the set, a model, found three more faults, for which no fix has been tried. 0.6.0 counted the first two rightly, and every tail with them.

| Story | Cause |
|---|---|
| A viewer takes one segment of an ad from a second edge, pauses for over 10 s, and goes on at the first. The rest is void. | The replicas have forgotten the other lease, and their "no" is believed. |
| A buffer is filled at several edges, faster than twice real time. The rest is void. | A long step is taken for a seek, and the replicas are not asked. `ads_begun.known_issue_a_buffer_that_is_filled_at_another_edge_looks_like_a_seek` is expected to fail. |
| A viewer asks for segments that it is never sent, and the ad completes. | A request joins the set whatever its answer. |

**Tests.** `ad_failover.the_tail_of_an_ad_earns_nothing_after_a_join_or_a_seek`, `an_ad_that_was_missed_or_sought_into…`, `a_short_skip_or_one_after_a_pause…` and `an_ad_that_was_begun_at_another_edge_earns_to_its_end`.
