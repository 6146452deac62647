# A twin's picture came with its silence, although the other had the sound

**Who found it.** The developer, a model, who [marked made-up silence](silence-beat-a-twins-sound.md). It stayed a known issue, with an expected failure.

**How it showed.** Two real `ingest`s read one feed through a relay. Six times, it dropped 0.45 s of the picture from one and 0.45 s of a commentary from the other, within one segment. Viewers got every frame, and six silences of 0.45 to 0.47 s.

**Cause.** A seal took all its tracks from one encoder, and a real picture counts for more than real sound.

| Option | Why not, or why |
|---|---|
| A live encoder and a [bridge](../one-timeline.md) for each track | Weighed on paper. Each track would need its own takeover, stored state and offset, and older origins know none of those. |
| **Put the twin's bytes in the silent segment's place** | Chosen. Twins cut sound on one grid, so the two segments have the same number of frames, and only their timestamps differ. |

**Fix.** As the tracks of a seal are taken, `borrow_sound` looks for the twin's copy of each muted segment. Its timestamps are moved by the code that adds a late start, and it is stored as a new file.
The seal keeps the live encoder's init and timing, so edges and the timeline see nothing unusual, and no stored format changes.

The twin's sound can come after its picture, so it is waited for, track by track, if the twin's last segment of that commentary was real. That wait ends 0.3 s after the twin's picture has come, plus the origins' distance.
The period for which a better copy is awaited would be too long: the twin's filler is held for that same period, and could then be sealed first.

**Cost.** While each encoder lacks a different commentary, every segment waits for the later of the two. A lent segment keeps the twin's sequence numbers, as after a takeover. Stock players were not tried on one.

**Result.** With the same six pairs of holes, viewers got all 1,500 frames and no silence, and each frame of sound began where the last had ended. It was run once before the fix, and twice after it.

**A wrong turn.** The first run of the old program showed no silence. It had been renamed beside the new one, and `up` starts its nodes by the name `touchline`.

**What is left.**

- In parts, all tracks are in one stream, and nothing is lent. With `--parts 5`, the same relay gave a still picture, and three silences in six. There was no takeover, so the live encoder's hole was shown each time.
  A cure must put one encoder's samples into the other's fragments, part by part. It was not built.
- If both lack some of the same track within a segment, viewers get one of the holes. For the picture, a change in mid-segment needs a key frame that the live encoder does not make.
- After a jump in the source, the two can have different grids for sound. A segment that differs in length, or starts over 5 ms away, is not lent.
- Timestamps are moved in place, and the origin does not note how wide their field is. So a segment whose timestamps fit 32 bits is not moved beyond that. At 48 kHz, that is when only the borrower has run for over 24 hours.

**Tests.** `Twins.PutOnesPictureWithTheOthersSound`, `Twins.GiveBothCommentariesThoughEachLacksOne` and `Twins.MoveLentSoundToThePlaceOfTheSilence` show the fix.
`Twins.LendNoSoundOfAnotherLanguageFormatOrSource` and `Twins.GiveThePictureSoonIfTheOthersSoundNeverComes` guard its limits. `TwinsInParts.KnownIssueOnesPictureIsNotPutWithTheOthersSound` is the expected failure in parts.
