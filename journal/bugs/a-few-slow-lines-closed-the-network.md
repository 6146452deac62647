# Three viewers' own lines made every site refuse joins

Partly open.

**Found by** a later viewers' tester, a model.

**How it showed.** The lines of a quiet edge's three viewers slowed to 1.5 times the bit rate. Two other edges had 16 viewers each, 10 of them on
lines of about twice the bit rate. No link had a limit, yet 55 of 60 joins at those two got 503. One browser alone at an edge did the same.

**Cause.** [Our fix for shared links](downloads-did-not-show-a-full-link.md) had every edge take its median download for the link's, as soon as any
other edge said that it had too many viewers. And a browser's three connections counted as three viewers.

**Fix.**
1. A viewer counts once, with its latest download on any connection.
2. An edge heeds the word of others only if they have at least half as many viewers as it has. Sites already report their viewers, so no message changed.
3. The median counts only up to 1.5 times the fastest quarter of the downloads that are not a connection's first. On a shared link it is never further behind.

The tester's case now has 0 of 60 refused. On a shared link that carries 32, joins at one site admitted 19, and modest lines 24. Three matches out of step admitted
28, 28, 28 and 26, against 30, 26 and 29 without this fix. No segment was late in those runs.

**Options, from reading.** Going back to the fastest quarter lets newcomers' first downloads hide a full link again. Having idle edges report
spare room would offset the excess of edges that do share their link.

**What remains.** The quiet edge itself is still full while its three are slow, since a link that has shrunk under them gives the same downloads.
Another edge with up to six viewers, none on a fast line, follows it. Only letting a newcomer in would tell the two apart, and on a link that is really
full that viewer stays and makes the others later.
We tried the rule that stated links have, by which fewer than 20 viewers must be about to fall behind before their link counts as full. The quiet edge then took joins, but so did the edges in three tests whose links really were full.
That trades a refusal, which promise 4 allows, for late video, so it was not kept. The test is `shared_downloads.known_issue_the_own_lines_of_all_of_a_few_viewers_slow_at_once`.

**Tests.** `shared_downloads.a_few_viewers_elsewhere_do_not_speak_for_many_here`, `shared_downloads.fast_viewers_here_show_that_the_full_link_is_another`
and `download_times.one_viewers_connections_are_one_line`.
