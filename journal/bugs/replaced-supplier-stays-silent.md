# Open: a supplier that has been replaced stays listed as silent

**Found by** the model that built named events.

**How it shows.** One supplier stops in mid-match, and another takes over under its own `source`. `touchline status` goes on saying that the first has sent no event, and its alert fires whenever the match is in play.

**Cause.** Nothing says that one supplier has taken another's place.

| Option, by reading | Why not |
|---|---|
| Forget a supplier once a new one is regular | A desk that begins to send cards would hide the loss of the cameras. A missed alarm is worse than a needless one. |
| Compare the types of their events | Origins keep only each supplier's count and times, and a supplier of goals may have sent only heartbeats. |
| Forget it after some minutes | Its score is no less wrong by then. |
| A request that retires a supplier | It would be exact, and is a new feature. |

No viewer is affected. A successor that keeps the old `source` raises no alarm.

**Test.** The last step of the test of silent suppliers in `tests/admin/status_test.cpp` is expected to fail.
