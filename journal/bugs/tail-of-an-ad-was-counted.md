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

**Open.** A viewer who changes edge in mid-ad, skips only two segments, or pauses and then skips to the live edge, looks like one that has played elsewhere. Its tail counts. For the same reason, two edges can give one segment the match's sound and the ad's picture.
`ad_failover.known_issue_a_viewer_who_arrives_in_mid_ad_gets_its_tail` and the next test are expected to fail.

**Tests.** `ad_failover.the_tail_of_an_ad_earns_nothing_after_a_join_or_a_seek` and `an_ad_that_was_begun_at_another_edge_earns_to_its_end`.
