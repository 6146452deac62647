# An end that etcd had lost kept edges from learning of a later match's end

**Found by** the tester of the shards' fixes, a model.

**How it showed.** etcd went back to before an end and a deletion. Later the edges were down for 2 s while another match ended.
They came back healthy, called it open, and answered neither its playlist nor its segments.

**Cause.** A heartbeat gives one sum of creations, ends and deletions, and an edge asked for the list of matches only if its own sum
was lower. What etcd had lost kept the edges' sum ahead, and made up for what they had missed.

**Fix.** An edge leaves out of its sum the end and deletion of any match that the heartbeat names as running. Heartbeats also count
deletions apart, in an optional field, so that no deletion stands in for an end.

**Options.** Asking whenever the sums differ would ask for ever, and the edge would never be current. Naming every deleted match
would make each heartbeat grow with the season. Having the origins delete again by themselves, from the map's erased matches, was not tried.

**What remains.** If etcd loses a deletion and keeps that match's end, an edge that misses a later deletion goes on showing that ended match.
Repeating the lost deletion mends it. `listing.known_issue_a_deletion_that_etcd_has_lost_hides_no_later_deletion` shows this.

**Tests.** `listing.an_end_and_a_deletion_that_etcd_has_lost_hide_no_later_ones` and `listing.a_deletion_that_etcd_has_lost_hides_no_later_end`.
