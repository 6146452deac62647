# Sessions that fetched old segments or playlists in a loop stopped everyone's video

Partly open. It was argued from the code, and a developer, a model, then showed it in simulation.

**How it showed.** An edge had 1,000 viewers, and 250 of their sessions also fetched old segments as fast as they were answered. The viewers got 2,010 of
their 10,000 segments, and kept giving up.

**Cause.** A client that is behind cannot wait, so its next request is read ahead of the writes, and its answer goes to the front. Nothing bounded how often.

**Fix.** A session has that precedence for two segments a period, and 16 more. Beyond that it is read and answered in turn. All 10,000 are then on time.

**Wrong guess.** That the load itself did it. In a larger run, three times as many such clients made nobody late if they were read in turn.

## Playlists, and new connections

A request after a playlist is always read first. With real playlists in the simulation, 250 such sessions left the viewers 750 of their 10,000 segments. And sessions that
looped over segments in turn still went ahead of new connections: 152 joiners were admitted beside them, and none got any video.

**Fix.** `request_throttle` answers a session that is over its allowance only in time that nothing else wants. It refuses nothing. The allowance of playlists is six for a segment, or for a part, and four at once.

| Variant | The viewers' segments, of 10,000 | |
|---|---|---|
| Playlists beyond an allowance are read in turn, with 48 at once | 703 | The simplest players give up during the first burst, and their new connections are never served. |
| With 6 at once | 1,860 | |
| With none at once | 10,000 | A player that reloads video and sound together would lose its precedence. |
| They are answered from what is spare. **Kept.** | 10,000 | |

**What remains.** The spare time that such sessions take still counts as the viewers' cost, so an edge whose loop they fill refuses joins. Leaving that time out of the cost was not tried.

The tester of the fix, a model, ran it on real processes, at an edge with 4,000 viewers on a quarter of a core. 400 loops over an old segment did no harm. The rest is not fixed:

| Sessions that loop over `live.m3u8` | Late, of about 60,000 | Plain |
|---|---|---|
| None, four runs | 0 | 0 to 9% |
| 1,000 | 0, and 6,370 with a player catching up too | 69 and 74% |
| 2,000 | 0 and 134 | 60 and 63% |
| 3,500 | 3,141 and 3,848 | 62 and 63% |

By reading, nothing bounds the sum of the allowances, and a player that catches up waits in one queue with the loops: it once waited 8 s.
Loops over `master.m3u8` or `POST /acks` are not throttled, and kept 6 to 9 of 10 joins out with no video late.

## Waiting earned them their allowance

A thousand such sessions slowed the loop until each was answered under three times a second, which is within the allowance. Now only the time between an answer and the next request's arrival earns any.
Charging a request for the time that it lay unread, but only after the check, left 2,091 of 10,000 segments late. The rule that was kept leaves 1,395, all in the first 10 s, and then none is late or plain.
Those come from the four requests that each session has in hand, if all begin at once. `POST /acks` now counts against the same allowance, which no test loads. None of this was run on real processes.

**Tests.** `looping_sessions.*`. `known_issue_enough_of_them…` is the expected failure.
