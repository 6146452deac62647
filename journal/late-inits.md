# An init that is handled late

## The problem

A `PUT /init` lay in a frozen origin while the publisher went on elsewhere with that init and then another. When the origin
woke, it put the old one back in force, and later segments did not decode. Unlike a segment or an event, an init carries no
number. Changes of delay and of sponsor are the same.

## Options

None of these has a figure to measure.

| Rule | Why not, or why |
|---|---|
| Drop it if its client has gone | Not enough: a publisher that hedges keeps its first connection open. Kept as one condition. |
| Drop it after 500 ms | An election or a slow disk would then refuse every init. |
| Refuse an init that the match has had before | Going back to an earlier init, after an advert say, is legitimate. |
| Compare its arrival with the time of the last change | That orders writes by clocks. |
| It may replace only a video head that it saw within 500 ms of reaching the machine | Chosen. Until then the publisher has not gone elsewhere. After that a slow write still succeeds, provided that nothing else has happened to the match. |

The age includes time spent unread in the socket. It does not include time in a proxy, which only the writer can cover, so
`Touchline-Segment` lets it say what the init precedes, and `touchline feed` sends it. A match's very first init is exempt,
since it has nothing to overwrite.
