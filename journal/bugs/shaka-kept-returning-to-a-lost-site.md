# In low latency, Shaka dropped half of its frames for as long as its site was down

**Found by** a model, while it tested protected matches. Release 0.5.0 does the same, with clear video.

**Cause.** Shaka shuns a variant that has failed for `maxDisabledTime`, which is 30 s. In low latency it replaces that with 1 s, and then goes back to the lost site. Each change of variant starts the
segment again, and costs frames. In 20 s it changed 36 times.

| Setting | Frames a second after the loss, of 25 |
|---|---|
| None | 13 |
| `abr.switchInterval` of 30 | 10 |
| `abr.enabled` off | It never fails over. |
| `maxDisabledTime` by `configure` | 11, since the low-latency settings replace it |
| **`maxDisabledTime` of 30 by `configurationForLowLatency`** | 25, in both runs |

**Fix.** The manual gives that setting. An edge cannot mend it, because Shaka reads the master playlist only once. A playlist [under one name](../../docs/one-name.md) has no lost site to return to, but that was not tried.
