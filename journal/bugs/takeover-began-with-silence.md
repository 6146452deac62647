# A takeover could begin with two seconds of silence

**Found by** a model, in the first full runs of `tests/takeover`.

**How it showed.** In one run of five, all four players were silent for 2.1 s while the picture went on.

**Cause.** `touchline ingest` uploads a segment's tracks one after another. Killed between two of them, it leaves pictures with no
sound. The origins sealed those with silence. The backup had sent every track of the same two seconds, but they were dropped as
soon as the live encoder's first picture arrived. A simulation of that death gave the same result.

**Fix.** A segment counts as brought only once all of its tracks are. If the rest is given up while a backup stands by, the half
that came is dropped, and the backup's segment takes its number. With no backup it is still filled in, since nothing has that picture.

**Options.** Dropping the half alone would have lost 2 s of picture in place of the sound. Taking only the missing tracks from
the backup needs both encoders to cut at the same frames.

**What remains.** This is for encoders that send in order. Another's segment is filled in after 1.5 s, before anyone knows that it has died.

**Tests.** `HalfSent`, whose nine cases all failed before. `Ladder.InOrderThatDiesBetweenItsTracksGivesWayToABackup` looked only
at the picture, and so required the silent segment. It now requires both tracks whole, within the same time.
