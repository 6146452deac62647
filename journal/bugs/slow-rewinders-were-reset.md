# Slow rewinders were reset in mid-segment

**Found by** the model that tested [the limit on pinned answers](unread-answers-pinned-gigabytes.md), which caused it.

**How it showed.** Of 900 slow rewinders at one edge, 326 were reset.

**Cause.** The edge began every answer, and the server cut some once they pinned 256 MiB.

**Fix.** The edge counts the distinct buffers of old video that it has handed to the server, until the server drops them. A request waits while its answer would take that past three quarters of the limit, or while its session holds more than is free. It gets 204 or 503 if no room comes. The tester's 900 were not played again.

| Option | Why not |
|---|---|
| Go by the server's census | It is a second old, and a buffer counts there only once the caches have dropped it. |
| No bound for each session | One session that reads nothing would take all the room. |
| Four answers for each session, as at first | The model that tested this fix found that ffmpeg and mpv never started. They open two segments of every track before they read any. |

**Cost.** At first, [a few sessions that read nothing could hold up the rest](unread-old-video-held-up-rewinders.md).

**Tests.** `seats.old_video_waits_until_slow_readers_have_freed_memory` and `seats.one_session_that_reads_nothing_gets_half_of_the_memory_and_keeps_no_other_from_old_video`.
