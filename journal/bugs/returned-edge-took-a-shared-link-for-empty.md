# An edge that came back took a full shared link for an empty one

**Found by** [a comparison of two releases](../load-beside-the-last-release.md#full-links-and-slow-hosts), in which `full-network-with-nodes` had 393 late segments against 3.

**How it showed.** Played again on that seed, it had 130. We had blamed the cut, but all of them came 4 to 8 s after the site returned. It then had 926 viewers, where the others had about 440, and 380 more people had got in.

**Cause.** No rate was stated, and an idle edge has measured nothing. So it offered its whole `capacity` to the waiting crowd and to the displaced.

**Fix.** If most other edges find their links full, an edge that is empty or has just come back shares their limits for 30 s, and adds nothing to the network's room.

**Cost.** An edge that really has a link of its own, and no stated rate, leaves it mostly idle for that time.

**Test.** `room.one_that_comes_back_to_a_shared_link_with_no_stated_rate_takes_it_to_be_as_full_as_others_find_it`, in which 384 viewers grew to 496. They now grow to 418, on a link that carries 600. Letting the edge add the others' mean limit gave 466.
The rest get in at the other edges, which take the viewers whom they have just sent away for room. Holding the shared limit for two more periods gave 416, and was dropped.
The rehearsal had no late segment in its one run with the fix, and admitted 2,670 where it had admitted 3,145.
