# Seats and turns

Admission is a forecast, and testers found a dozen ways for it to be wrong. The delivery queue then protected nobody. A request's lane depended on how its player asked, so stock players went first however many there were, and however far behind.

## The decision

[The manual](../docs/overload.md#who-goes-first) has the rules. These are the reasons for them.

| Choice | The other option, and why not |
|---|---|
| Sizes come from responses as they become ready. | A seal does not know an ad's size, or what bands and encryption add. |
| Seating is one boundary in the order of viewers, reviewed when a size grows and 100 ms after a request. | Seats given only at a seal would leave a lost site's viewers out until the next. |
| A viewer's date comes from the join's segment, which its token already has. | Storing it with the session needs a new field, and a read before the first segment. |
| A viewer with no place keeps that date only if its edge is lost. | Otherwise one who returns from a long pause would take the seat of one who stayed. |
| A newcomer has one turn, and saves two later. | A wave of stock players that start behind would take twice its share. |
| The unseated wait, as late viewers did. | A 503 at once sends the simplest player to a new connection, which costs more than a 204. [A simulation bore that out](bugs/squeeze-keeps-too-few-on-time.md). |

## What we tried

The test is `restless_crowd`: five edges on the real feed, half stock players, with seeks, pauses, changing sizes, ads and a silent site. Each cell is the seeds, of four, in which a viewer who should have been on time was late. Each row adds to the one above.

| Build | Full edges, one site lost | Three times too many | That, with dear ads and a lost site |
|---|---|---|---|
| Before, when the test's ads did not yet play | 3 | 4 | 4 |
| Seats, and turns that lapse after 2.3 s | 0 | 1 | 3 |
| **Two turns can be saved, and an overfull edge sends to its seated viewers in order of their dates** | 0 | 0 | 0 |
| A viewer who hangs up loses its seat at once. Not kept. | 0 | 2 | 1 |

Seats fill the whole period, so any extra request overruns it. We had guessed that the order among the seated did not matter, but the overrun then fell on anyone, the first viewer included.

Freeing a seat at once was meant for players that go from edge to edge, and hold a seat at each. It did help when two sites were lost. We think that it hurt the other cases because such a player came back and was served before the next review counted it.

On a link with no stated rate, seats that filled all of the measured rate left 23 segments late in `link_capacity.displaced_viewers_fit_when_two_sites_of_twelve_are_lost`. The measure is often a little high. With admission's slack of 8%, none was.

We feared that seats would make stock players leave their edges, and so start a cascade. We simulated 12 links with no stated rate, 90% stock players and a silent site. Two seeds had 275 and 287 late segments, and 1,845 and 3,281 with seats and turns switched off.

In one run on real processes, ffmpeg and mpv were without seats for 16 s. Both got 503, and both played on once there was room. ffmpeg's frames had no gap. hls.js was not tried.

## What remains

- [Two sites that are lost together](two-sites-lost.md#what-remains) still make a few viewers late on full links.
- At an edge with three times too many, a stock player that has nearly caught up after a seek can lack a turn, give up after 800 ms, and be a newcomer wherever it goes. Seven seeds of 60 show it, in two of which a player that fetches a segment twice lacks the turn. Saving three turns left two of 14, as before, and made 6 of 14 late when two sites were lost.
- Where large segments fill a link with no stated rate, they wait in sockets and not in the queue, so order does less.
- The simplest players' 204s [still take much of a squeezed link](bugs/squeeze-keeps-too-few-on-time.md).
- Whom to send to the CDN is still decided by sums of mean sizes too, since those count a backlog and seats do not.

An edge that is under half full pays one comparison for a review. A fuller one makes a pass over its viewers, and only an overfull one sorts them. We have not timed that.
