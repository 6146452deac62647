# With a CDN set, players that cannot use it were admitted without limit

**Found by** the crowds' tester, a model.

**How it showed.** 200 players of parts were admitted where 91 fit, and half of the first viewers' video was late. Apps that send `wait` without `cdn=1` were known to do the same.

**Cause.** A working CDN took the link out of the limit, although it carries no parts and no old video.

**Fix.** The link's limit is divided by the part of the audience that must stay at the edge. Those who have yet to show what they are count like the rest. In a match that comes in parts, a stock player counts as able to use the CDN only after two segments without asking for a part.

**Cost.** A join does not say what its player is. Once those who must stay fill the link, those who could have used the CDN are refused too.

**Test.** `room.a_cdn_lifts_the_limit_only_for_those_who_can_use_it`, which admitted all 500 before.
