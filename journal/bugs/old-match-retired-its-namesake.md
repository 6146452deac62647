# Work meant for a deleted match was done to a later match of the same name

**Found by** the origins tester, a model.

**How it showed.** An origin machine was paused for 35 s, across the hour after a match's end. Meanwhile the match was
deleted and its name used again. On waking, the origin retired the live match: its segments and events were erased, 1–0
became 0–0, and an origin that sealed the next segment died of SIGSEGV. In a second story, a `POST /end` lay for 6 s in a
frozen origin, and then ended the next match of that name for good. A late event gave that match a goal.

**Cause.** Every request, and every job of the origin's own, looked its match up by name at each step. Three of them
compared ids themselves, and the rest did not. Nothing tied a request to the match that had the name when it was sent.

**Fix.** `operation` binds to an id. The origin's own jobs are given it, and a request takes it at its first step. The head
stores when the match was created, and a request that began to arrive before then gets 503. Each part of a streamed upload
carries the date of the upload's first byte. A late creation gets 503 if the name was deleted after its sender could have
given up. `retire()` refuses a match that has not ended.

| Option | Verdict |
|---|---|
| An id check in the retirement alone | Leaves the staged sealer, the abandonment monitor and every request. |
| Compare with when this origin first saw the match | A restarted origin sees every match late, and ffmpeg never repeats an upload. |
| Compare with the stored creation time | After cluster time steps back, every request would look older than its match. |
| **Refuse only if both say so** | Each covers the other's blind spot. A match stored without the time is not checked. |

**Tests.** `LateRequests.AnOldMatchIsNotRetiredByItsName`, `ALiveMatchCannotBeRetired`, `NoneActsOnALaterMatchOfTheSameName`,
`AnOriginThatSeesAMatchLateStillTakesItsUploads` and `ACreationDoesNotBringADeletedMatchBack`.
