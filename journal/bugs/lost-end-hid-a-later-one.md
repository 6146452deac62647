# An end that etcd had lost kept edges from learning of a later match's end

**Found by** the tester of the shards' fixes, a model.

**How it showed.** etcd went back to before an end and a deletion. Later the edges were down for 2 s while another match ended.
They came back healthy, called it open, and answered neither its playlist nor its segments.

**Cause.** A heartbeat gives one sum of creations, ends and deletions, and an edge asked for the list of matches only if its own sum
was lower. What etcd had lost kept the edges' sum ahead, and made up for what they had missed.

**Fix.** A heartbeat names the matches that are created, ended and deleted, as runs of ids, and an edge asks for the list if it lacks any
of them. The sum is still sent, and is compared only with a node of release 0.4.0.

**Options.** Asking whenever the sums differ would ask for ever, and the edge would never be current. The first fix counted deletions apart,
and left out of the sum any match that the heartbeat named as running. A lost deletion of an ended match then still hid a later deletion.
Naming the matches had been rejected because heartbeats would grow with the season. That guess was wrong: matches end and are deleted nearly
in order, and 5,000 of them take under 50 bytes. Each gap in a run costs about 4 more.

**Tests.** `listing.an_end_and_a_deletion_that_etcd_has_lost_hide_no_later_ones`, `listing.a_deletion_that_etcd_has_lost_hides_no_later_end`
and `listing.a_deletion_that_etcd_has_lost_hides_no_later_deletion`.
