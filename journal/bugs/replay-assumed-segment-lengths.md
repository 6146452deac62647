# `touchline feed --video` rounded or assumed its segments' lengths

**Found by** the clients tester, a model.

**How it showed.** With segments of 1,666.67 ms, own times were 1.08 s ahead after 90 minutes, and a goal showed
before its picture. With segments of 1 s, `--duration 20` sent 10 s and ended the match.

**Cause.** Own times added up lengths that were rounded to a millisecond, and `--duration` counted each segment as 2
s.

**Fix.** A folder gives each segment's start from the sum of its ticks, and both use that.

**Tests.** `folder_video.lengths_add_up_to_the_videos_own`.
