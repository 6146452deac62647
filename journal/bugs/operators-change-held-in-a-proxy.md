# An operator's change that waited in a proxy undid a later one

Partly open. **Found by** the leads tester, a model.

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

Nothing under `hls/` is redirected, so ffmpeg publishes as before. A publisher that ignores the 307 of an init has its segments served with the old one.

**What remains.** A segment or an event has its number, but nothing says which match of that name it is for. One that waits through a deletion and a
new creation enters the new match, if its number is next there. Own times must rise, which keeps most segments out, but not the first. A redirect would send
every segment of such a match twice, and ffmpeg follows none. `LateRequests.KnownIssueAnEventThatWaitedInAProxyStaysOutOfALaterMatchOfTheSameName` shows it.

**Tests.** `LateRequests.NoWriteThatWaitedInAProxyUndoesALaterOne` and `NoInitThatWaitedInAProxyReplacesALaterOne` (seeded), `ACreationFollowsOnlyTheLatestDeletion`,
`late_writes.an_operators_change_that_waited_in_a_proxy_never_undoes_a_later_one`, `a_creation_or_an_end_that_waited_in_a_proxy_leaves_a_later_use_of_the_name_alone`
and `keeping_the_map.a_change_that_names_no_epoch_is_redirected_only_if_it_could_undo_another`.
