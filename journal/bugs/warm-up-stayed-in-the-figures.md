# The warm-up stayed in the figures if the kick-off joined the feed over 5 s late

**Found by** the origins tester, a model.

**How it showed.** `first_half` had its true stamp, but came 6 s behind the tracking. Ten seconds into the match a player had
run 3,000 m. At 4 s behind he had run none.

**Cause.** The totals cannot be split at a past moment. To save a few seconds of play, a late kick-off kept all of them.

**Fix.** The tracker knows how long it has tracked. It drops the totals unless the play in them is longer than the warm-up, and
than 5 s.

**Options.** Past totals every 5 s would be nearly exact, but add about 100 KB for each ten minutes to a head that every seal
rewrites. Always dropping them would lose a whole half to a kick-off that is entered at half time.

**Test.** `football.a_kick_off_that_is_reported_late_still_drops_a_longer_warm_up`.
