# A nested cue ended the break around it

**Found by** the model that tested connectors.

**How it showed.** A break of 16 s ended with an event of 4 s inside it.

**Cause.** Ids were never compared. Any insert's return ended any break, and two starts at one moment shared the later one's length.

**Fix.** Cues are [kept by event](../scte-35-cues.md#telling-breaks-apart).

**Test.** `cues.no_nested_event_and_no_repeat_or_order_of_timely_cues_changes_a_break`.
