# A break's early return was lost during an upgrade

**Found by** the model that tested ladders, before the change that caused it was released.

**How it showed.** A new origin sealed a break and an ad's cue within it. One segment then went to an origin of 0.6.0. The break's early return did nothing, and ads covered play.

**Cause.** The schedule's one break had become a list of events, under the same field number. 0.6.0 reads a list as one message, in which the last event's fields prevail. So it stored the ad in place of the break.

**Fix.** The current break is kept last in the list. A new field number alone would not do: 0.6.0 would not see the break, and would not advance its times. [One case is open](upgrade-ends-a-splice-insert-early.md).

**Test.** `cues.a_break_with_an_ad_within_it_keeps_its_return_during_an_upgrade`.
