# The backlog after a stalled encoder

## The problem

After a stall of 7 s, four or five segments come at once, and each viewer fetches them in turn. A site of three has
about 0.8 s of compositing to do on each maker, and 2 s to do it in. Yet five fault runs on a shared host gave 227 to
8,154 plain segments each, nearly all here ([fault-runs.md](fault-runs.md)).

The cause was the order. Makers took the newest segment first, and then the most watched combination of any other. So
the viewers of popular combinations raced to the end, while a rare combination's *first* segment waited behind all of
that, and the first has the earliest deadline.

## Options

| Option | Outcome |
|---|---|
| Order every placed viewer's combination for the whole backlog at once | Our first plan, and not built. A maker is never idle during a backlog, so earlier orders could not add throughput. |
| **Oldest segment first, and the most watched within it** | No plain while the work fits in 2 s. A unit test fills 1.5 s. |
| Stock players and slow viewers behind the backlog, as before | Stock players waited 404 ms at the 99th percentile |
| **Those ahead of it**, since their queue is limited to 250 ms of work | 53 ms |

The last two rows are one pair of runs: `faults.toml`'s audience on 6 sites of 3, with two stalls and two slow machines,
alone on 32 vCPUs. Neither had a plain segment in a backlog, so that pair shows only that a quiet host hides the
problem. The backlog's last segment came after 1,244 ms in both; its median rose from 294 to 408 ms, since the popular
no longer go first.

A backlog's first segment looks like any other until the second comes, some 15 ms later, and it used to keep the long
deadline of a lone segment. The asker now draws deadlines in at each review, and the maker ranks its queue again as each
segment joins. The rank is the deadline. It was the segment's number at first, until a review pointed out that an
origin's outage stalls every match at once, and their numbers do not compare.
