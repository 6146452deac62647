# One late subtitle moved those that came in time

**Found by** the model that tested connectors.

**How it showed.** One cue came 20 s late, and ten timely ones were moved by up to 18 s.

**Cause.** All of a seal's cues were moved by the first one's lateness.

**Fix.** Each cue is judged by itself. A late one queues only behind the last late one, so a late and a timely line can overlap.

**Test.** `Subtitles.late_cues_queue_only_behind_each_other`.
