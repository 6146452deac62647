# An operator's change that waited in a proxy undid a later one

**Found by** the leads tester, a model.

**How it showed.** A proxy held a request for 3 s. Its client gave up, repeated it directly, and made a later change. A withdrawn
sponsor came back, a revoked member could join, and an undrained machine drained again.

**Cause.** A request's age counts from its arrival at the origin. A change of the map without `after` followed whatever epoch it
found, and a change to a match had no way to say what it followed.

**Fix.** One rule, in `origin/write_order.h`, for the map, sponsors, logos, the delay and deletion. A match has a version, as the map
has an epoch, and each write records it on the things that it replaces. A write changes nothing that was written after the version
that it names. One that names none follows nothing, and gets a 307 to the present version where it would have got 409. A match's
id is the upper half of its version, so a write cannot reach a later match of the same name either.

**Cost.** A client that sends no `after` and follows no redirect can make only the first change of each thing, and repeat it.

**Options,** weighed on paper.

| Option | Why not |
|---|---|
| Redirect only for some minutes after the last write | Nothing bounds a proxy's wait, and a script would fail only now and then |
| etcd's revision as the version | A restore starts that again, below the stored versions |
| The catalogue's revision | It does not rise with a write that changes nothing, and such a write must still defeat an older one |
| One subject for a sponsor and its logo | Every script that adds a sponsor and then its logo would meet the redirect |

**Creations, ends and inits** were left out at first, since publishers send them. They now follow the same rule.
- A creation under a deleted name follows that deletion. Its version is above all that the match had, since a repeat that named one of
  those could have been sent while the match existed. This replaced a test of the request's age.
- An end is redirected only if the name was used before.
- An init is redirected if it replaces another. `Touchline-Segment` had been thought enough, but it does not order two inits for one segment, as
  when a publisher restarts with other settings. So it spares the redirect only for the first init of that segment, and only under a new name.

A publisher that ignores the 307 of an init has its segments served with the old one.

**Segments and events** came last. Their numbers do not say which match of a name they are for, so one that waited through a deletion and a new creation
entered the new match. But each has a stamp, which the origins take only up to 10 s ahead. The tombstone records when the match was deleted, or where its video
ended if that is later. A request stamped over 10 s after that was not sent to the old match, and is taken as before. Any other follows the rule above. Under `hls/`
the stamp is `Touchline-Captured`, which `ingest` sends. An upload in parts used to drop its `after`, and now keeps it.

| Option | Why not |
|---|---|
| Redirect everything under a reused name | Every segment is sent twice, and a released event feed never works under that name. Now it does, from 10 s after the deletion. |
| No allowance of 10 s | An event from a clock that is ahead gets in. |
| Refuse what the old match had stored | It misses a request that was never repeated, and refuses a file that is played again. |

**ffmpeg by itself** states no time, follows no redirect and starts every run at the same timestamps. Its held init and first segment are, byte for byte, what it
sends when it is started again on the same source. Only its URL can differ, so [an encoder's id](../encoder-ids.md) is now bound to the match. An encoder that is given no id
is still taken, and its held segment can still enter the later match.

**Tests.** `LateRequests.NoWriteThatWaitedInAProxyUndoesALaterOne`, `NoInitThatWaitedInAProxyReplacesALaterOne` and
`NoSegmentOrEventThatWaitedInAProxyEntersALaterMatchOfTheSameName` (seeded), `ReusedName`, `ACreationFollowsOnlyTheLatestDeletion`,
`late_writes.an_operators_change_that_waited_in_a_proxy_never_undoes_a_later_one`, `a_creation_or_an_end_that_waited_in_a_proxy_leaves_a_later_use_of_the_name_alone`
and `keeping_the_map.a_change_that_names_no_epoch_is_redirected_only_if_it_could_undo_another`.
