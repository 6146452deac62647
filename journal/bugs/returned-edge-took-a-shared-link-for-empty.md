# An edge that came back took a full shared link for an empty one

**Found by** [a comparison of two releases](../load-beside-the-last-release.md#full-links-and-slow-hosts), in which `full-network-with-nodes` had 393 late segments against 3.

**How it showed.** Played again on that seed, it had 130. We had blamed the cut, but all of them came 4 to 8 s after the site returned. It then had 926 viewers, where the others had about 440, and 380 more people had got in.

**Cause.** No rate was stated, and an idle edge has measured nothing. So it offered its whole `capacity` to the waiting crowd and to the displaced.

**Fix.** If most other edges find their links full, an edge that is empty or has just come back shares their limits for 30 s, and adds nothing to the network's room.

**Cost.** An edge that really has a link of its own, and no stated rate, leaves it mostly idle for that time.

**Test.** `room.one_that_comes_back_to_a_shared_link_with_no_stated_rate_takes_it_to_be_as_full_as_others_find_it`, in which 384 viewers grew to 496. That fix made it 418, on a link that carries 600. Letting the edge add the others' mean limit gave 466.
The rehearsal had no late segment in its one run with that fix, and admitted 2,670 where it had admitted 3,145.

**Second fix.** The test had been written with a bound of 3%, and loosened to 10%. The others still counted the returned edge's limit as room. And it stopped sharing their limits as soon as it had relieved them, while they still remembered having half of the link each.
It now reports no limit while it shares theirs, and does so until 10 s after they were last full. The bound is 3% again.

| Variant | Growth in eight seeds |
|---|---|
| The first fix | 2.3 to 11.8% |
| It reports no limit | 2.3 to 11.8% |
| It shares for 10 s more | 2.0 to 11.0% |
| Both. **Kept.** | 0 to 3.0% |

The final code gave 0 to 3.8% in twelve seeds, of which one was clearly over 3%. No segment was late in any variant. The rehearsal was not played again.
