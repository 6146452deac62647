# Everyone's request for a large logo made video late on a shared link

**Found by** a simulation that a model wrote for [the first fix for logos](logos-held-up-video.md).

**How it showed.** 99 viewers asked for a logo of 1 MB, over a shared link that video filled to 60% and whose rate was not stated. All of 12 seeds had late video, with about 280 segments each.

**Cause.** Logos left at the send window's pace, which for large segments is far above a shared link's speed. They filled the queue, and the windows gave way to them.

**Fix.** If segments have lately met a queue, an edge with no stated rate has one large answer under way for every 32 viewers. One that its client stops reading for a second no longer counts.

| Variant | Seeds with late video | Logos that arrived in 14 s |
|---|---|---|
| As it was | 12 of 12 | 65 |
| Logos slow to a trickle during bursts | 9 of 12 | 58 |
| Four under way at an edge | 6 of 12 | 56 |
| Both of those | 3 of 12 | 57 |
| Logos get half of the video's rate | 0 of 12 | 30 |
| One under way, once the window has been cut | 26 of 36 | 51 |
| One under way, always | 0 of 36 | 45 |
| One under way, if segments have met a queue. **Kept.** | 0 of 36 | 45 |

"Always" would also ration logos and key frames on a wide link whose viewers have slow lines.

**Cost.** More requests get 503 after their 10 s. The link has room for 50 such logos in that time.

**Tests.** `edges_with_sound.nor_on_one_whose_rate_is_not_stated` and `large_answers.are_not_rationed_on_a_link_where_segments_meet_no_queue`. It has not been played on real processes.
