# A rehearsal passes what is broken, and some reports mislead

**Open.** No fix has been tried.

**Found by** the models that tested drills, a match day and the pages.

| Trigger | What happens | Cause |
|---|---|---|
| Players come through the shared URL | `touchline viewer` says that they failed over. | The edge guesses where they came from. |
| A goal is stored just before the end | The result lacks it. | It is the last segment's score. |
| A sponsor's report | A long Arabic name fails, and an old frame is reused. | File names are percent-encoded, and keyed by name. |
| A rehearsal's page, and the control room | Tiles hide lateness, deliveries are missing, and some labels are wrong. | Not traced. |

**Fix to try.** Judge by what was published, decode a sample, and fail on anything that no happening explains.

**Test.** An expected failure in `ladder_check_test.cpp` shows the ruined init.
