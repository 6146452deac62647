# A session is one screen

## The problem

A model that tried 0.5.0 as a streaming service would served 60 clients from one URL, with `max_sessions = 1`. The status counted them as 3 viewers. A limit must hold across
edges, and must never touch a real viewer, who may hedge, fail over, catch up five minutes at once, or be spread over edges by a balancer.

## What to count

| Option | Verdict |
|---|---|
| Addresses or connections | Phones change networks, and a household shares one address. Not built. |
| Bytes, or seconds of video, a second | Catching up five minutes at three times the speed looks like three screens for 150 s. Not built. |
| The same, near the live edge only | A crowd would only have to play half a minute behind. Not built. |
| Copies at each edge alone | It misses one client on each of 25 edges. Not built. |
| **Copies of each segment number, added up by the session's replicas** | Chosen at first. The replicas now match the same draws to [cursors](bugs/screens-behind-a-copied-segment.md). |

Catching up never repeats a number, and a balancer only spreads the numbers out. A hedge makes two copies, so the third is the first that counts. The cost is that two screens on
one session are never caught. Refetching a buffer does make third copies, so an edge leaves out up to two a segment after a change of rendition or preferences.

Draws ride on the lease rounds, which go to the replicas anyway. A round can be sent twice, so each has a serial number. A slot that is given up hands its draws to
its group, or a `DELETE` after each segment would have hidden them.

## How to hold

| Option | Verdict |
|---|---|
| End the session | A mistake would cost a real viewer the match. Not built. |
| Redirect to one edge, which sends each number once | Replicas would have to agree on that edge, and replace it when it fails. Not built. |
| Serve one request in as many as there are copies | Retries raise the count, so a lone player that was left would stay throttled. Not built. |
| **An equal share for each edge that the session draws from** | Chosen. It needs no agreement, and is a hard cap whatever the demand. |

Refused requests count as demand, or the hold would lapse as soon as it worked. The first design renewed a hold only when a new number reached its third copy. Clients that retry
one number until they get it would have ended that hold, so any third copy renews it.

## What was seen

| Run | Before the hold | Under it |
|---|---|---|
| Simulated, 60 clients on five edges | 60 screens' worth, for about 16 s | 1.0 to 1.2, and the same after a replica's site fell silent |
| Simulated, 3 clients on one edge or on three | 3, for about 22 s | 1.1 |
| `tests/rights`, 30 clients on five real edges, one of them killed | 30 | 1.27, and 1.15 in a second run |
| The same on 59b23d5a | 30 | 1.04, and 1.19 in four parts |

A draw costs a replica 150 to 230 ns and 4 bytes of its round, with 25,000 sessions and cold caches on a busy machine. With five replicas that is about 1 µs for each segment
sent. The edge adds a few comparisons on a slot that it has in hand.

Every simulation that uses the real player now fails if one of its viewers is held. That covers lost sites, full links, backlogs and slow replicas.

**A test that was wrong.** The extra rounds changed one seed's random phase in `slow_replicas`. Its 10 s window then closed 61 ms after a segment whose last viewer waits 69 ms, so
it counted 281 of 300. It now adds those whose segment is under 300 ms old, and requires that every segment, not just 300 of them, came without preferences.
