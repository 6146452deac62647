# A twin that ran far ahead lost segments

**Found by** a model, with two real `ingest`s, after a slow disk had stopped the origins for 25 s.

**How it showed.** While both worked off their backlogs, two segments were skipped. Two more had a borrowed rendition or silence. Both encoders had sent everything.

**Cause.** The origins do not verify the uploads of the [twin](../twins.md) that stands by, so it went faster. Once half of the staging area was full, its newest files were dropped to leave room for the live encoder.
They got 409, as all its uploads do, so it never sent them again. It was far ahead, so it soon took over, and its holes were then published. The other's copies had already been dropped as repeats, or came too late.

| Option | Why not, or why |
|---|---|
| A larger staging area | It is part of every write of the match's head, and a longer outage would fill it too. |
| A twin with a hole may not take over | It must, if the live encoder has died. |
| **The upload waits at its origin** | Chosen. `ingest` sends its next segment only once it is answered, so it keeps to the live encoder's pace. |

A run that had never been live also remembered only its last eight segments. Nine ahead, it had none in common with the live encoder, and was no longer known as a twin. It now remembers eight besides those that are staged.

**A wrong guess.** The first test let the two go fast and slowly by turns, and passed without the fix. In simulation the one that is ahead takes over after 300 ms, before it can get far.
On the real host that took 2 s, probably because the takeover's write kept losing to the uploads. The test now holds the takeover back with filler.

**Test.** `Twins.LoseNothingWhenEitherRunsFarAheadWithItsBacklog`. Without the fix, 26 of its 30 seeds fail.
