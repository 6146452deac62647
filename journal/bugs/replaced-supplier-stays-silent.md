# A supplier that had been replaced stayed listed as silent

**Found by** the model that built named events.

**How it showed.** One supplier stopped in mid-match, and another took over under its own `source`. `touchline status` went on saying that the first had sent no event, and its alert fired whenever the match was in play.

**Cause.** Nothing said that one supplier had taken another's place.

**Fix.** The origins note what each source has reported on: the play, tracking or figures. A silent one is not listed while another is sending that began as it stopped or later, covers all of that, and would itself be missed at most twice as late.
One that has sent only heartbeats is taken to report on the play. If the successor stops too, both are listed.

| Option, by reading | Why not |
|---|---|
| Forget a supplier once a new one is regular | A desk that begins to send cards would hide the loss of the cameras. A missed alarm is worse than a needless one. |
| Compare the exact types of their events | The alarm would last until the successor had reported a goal. |
| Forget it after some minutes | Its score is no less wrong by then. |
| A request that retires a supplier | It would be exact, and is a new feature. |

**Cost.** Two bytes for each source. A spare supplier that was sending all along replaces nobody, so the loss of either is still listed.

**Tests.** `SilentSuppliers.*`, the end of `Status.AnEventFeedIsSilent…`, which was an expected failure, and `named_events.each_source_is_known…`.
