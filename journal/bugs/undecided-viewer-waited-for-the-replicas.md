# An undecided viewer's video waited for the replicas, and it got no ads without them

**Found by** the model that tested the new ad decisions.

**How it showed.** At a sudden break, a viewer whom the ad server had not answered waited up to a second for video. With most of its replicas down, it got no house ads. Release 0.6.0 had neither fault.

**Cause.** The house ads were [agreed like any decision](../ad-decisions.md), once the break had begun, since another edge might have stored an answer.

| Option | Verdict |
|---|---|
| Trust an earlier read | An edge that the viewer has left can store an answer after it. Not built. |
| Read again at the break | It halves the wait, and still needs a majority. Not built. |
| Let every answer count only 4 s after it is stored | It is safe, but every viewer would lose an answer that came just before a break. Not built. |
| **Do that only if another edge has read the record** | Chosen. |

**Fix.** Lease rounds now say whether a session has had a ballot. An edge that has read the record, and holds a lease that shows none, gives the house ads with no call. Its read leaves its name in the record.
A proposer that finds another name dates its answer 4 s on, by when every lease that missed its promise has run out.

With no majority there is no lease. The edge then goes by what it last heard, from any replica or by way of an origin, as it does for the session's end. It could be wrong only if it had the feed, reached the replicas by neither way, and another edge did reach them.

**Cost.** A viewer who has changed edge gets the house ads if its answer comes within 4 s of the break. The first read at each of a session's first two edges is a write. While any node runs 0.6.0, the wait remains.

**Wrong at first.** The replicas' short answer left the names out, so no answer was ever dated on. The third test below caught it.

**Tests.** `ad_failover.an_undecided_viewers_video_does_not_wait_for_the_replicas`, `an_undecided_viewer_gets_the_house_ads_without_a_majority` and `an_answer_at_another_edge_changes_no_house_ad_that_has_begun`.
