# Tens of thousands of incidents in one segment froze all three origins

**Found by** the origins tester, a model.

**How it showed.** One segment showed 80,000 cards for the first time. Another match's segment then took 10 s to reach its
viewer, and 21 s with 90,000. The publisher's repeats stopped each origin in turn.

**Cause.** To choose the banners, each new incident was compared with every listed one, in search of its retraction. That ran
on the origin's loop.

**Fix.** The retracted ones are collected in a set, once. Moving the work to another thread would only have delayed other
matches' seals there.

**Test.** `football.choosing_banners_takes_time_in_proportion_to_the_new_incidents`.
