# Twins in parts lost frames after an outage that both shared

**Found by** the tester of the fixes to twins, a model. 0.6.0 has it too.

**How it showed.** Two `ingest --parts 5` lost the origins for 4 s, and the live one was back 0.25 s sooner. Six outages of eight lost 10 to 40 frames, although the twin had them all.

**Cause.** The open segment closes short, and the live encoder's next one follows a hole. The origin waits for a twin to fill that only if it has heard the twin lately. Both had been silent for as long, so it sealed the hole just before the twin's copy came.

**Fix.** For one period after the live encoder's return, a twin counts as heard if it was heard when the hole began.

The first version allowed only the 0.3 s that a twin's copy is otherwise given. That passed the simulation, but two plays of six on real processes still lost frames, probably since the twin must connect and upload first. With a period, none of eight did.

**Cost.** If a twin dies just as the live encoder is cut off, the first segment after the outage waits up to one period longer.

**Test.** `TwinsInParts.LoseNothingWhenBothAreCutOffAndTheLiveOneIsBackFirst`.
