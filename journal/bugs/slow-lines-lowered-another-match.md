# Slow lines of one match took the top renditions from another

**Found by** the fourth viewers' tester, a model.

**How it showed.** Ten viewers had 4 Mbit/s video on lines of 4.8. Four on 100 Mbit/s watched a ladder, on a link with no limit, and 84 of their 92
segments were of a lower rendition.

**Cause.** A rung went when the fastest quarter of bytes were slow, whether or not they had ever been quicker.

**Fix.** Unless downloads have slowed, they are judged at the speed of the fastest connection. A link that was always thin leaves none fast. None of
the 92 is lowered now.

**Test.** `shared_downloads.slow_lines_cost_no_rendition_while_one_is_fast`.
