# A viewer who stepped back was named as a sharer

**Found by** the model that tested rights.

**How it showed.** Eight presses of "back 10 s" in video.js brought 429s, and `status` named the member.

**Cause.** The limit assumed that a player which seeks draws only what it plays. It draws a whole buffer for each seek.

**Fix.** A session is shared only if the newest segment of which it has had three copies moves on at half the pace of play or more. Screens do that, and a player that steps back does not.

**A wrong guess.** The first try counted every step of that segment. One refilled buffer then passed for 12 s of play, and video.js was still named after 9 presses. Steps now count no faster than time passes.

The rule now applies to [each stretch that the session plays](screens-behind-a-copied-segment.md).

**Test.** `screens.one_may_keep_stepping_back_and_fill_its_buffer_each_time`.
