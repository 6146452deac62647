# Why 1,000 edges admitted only 867,000

`touchline plan --sites 40 --machines 25 --ladder 180:150 --link-mbit-s 100000` gave 867,000 viewers, and with `--capacity 4000` nearly two million. So the limit was the time that an edge keeps for everyone to reconnect:
1,400 ms ÷ (0.215 ms for the viewer + 2 connections × 0.7 ms). That sum had two mistakes.

**It kept slack that is meant for this very event.** The loop is filled to 70% in steady state so that one dear period can use the rest. The arrival of a lost site's viewers already had 1,800 ms, and a reconnection, which also comes once, had 1,400.
Both now use one function. Edges admit by it too.

**`plan` charged the takeover twice.** Its 0.7 ms was what a viewer costs who turns up on one new connection. Edges held to a fraction of a core on a shared Zen 5 host showed 570 to 770 µs for that, of which the handshake was 330 to 440.
The rest is the slot, the lease and the messages to other nodes. A second connection, for sound, needs none of those. `plan` now takes the dearest of each, 0.44 ms a connection and 0.33 ms a viewer. Edges never made this mistake, since they time the mean connection.

| Change | Viewers that 40 sites of 25 admit, by arithmetic |
|---|---|
| Neither | 867,000 |
| The takeover counted once | 982,000 |
| The whole period | 1,114,000 |
| Both | 1,263,000 |

## Is the room still there?

In `handshake_storm_test.cpp`, edges with no `capacity` are offered more than fit, and every connection of the real player is then reset, standbys included. That is done at six moments of the period. Each edge admits over 240, and nobody is late.

That simulation has our own player and no separate sound. **It was not played on real processes,** nor with stock players, which give a handshake only 800 ms and then dial again. The takeover has also become cheaper since it was timed, as [its releases are batched](budget-for-moves.md), and we have not timed it again.
