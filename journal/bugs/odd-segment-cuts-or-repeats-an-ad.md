# Open: a segment of another length cuts or repeats a part of an ad

**Found by** the model that added ads.

**How it shows.** Where segments have 50 frames, one of 30 drops 20 frames of the ad, and one of 70 shows 20 twice.

**Cause.** What a segment shows follows from its number, so that edges can prepare it before it is sealed, and every edge agrees which segment earns which event.

| Option, by reading | Why it was not built |
|---|---|
| Go by the time that has been played | The next segment must start with a key frame, and an ad has one only each second. Up to half a second would still be cut or repeated. |
| Begin that segment with a lead-in | It shows an old frame, and one frame of jitter in the encoder would bring it into every segment. |
| Spread the usual frames over the segment's length | AAC cannot be stretched, and a segment in parts is sent before its length is known. |
| Fill a long segment with black | An encoder whose segments vary by a frame would flash black in every ad. |

The third was later built for the picture, and undone. It broke `StitchedParts.OneThatStandsAloneDecodes…`, since a first part looks like a short segment.

A true fix encodes the ad again from the frame that is due, which edges never do.

**Test.** `StitchedSegments.KnownIssueOneOfAnotherLengthCutsOrRepeatsTheAd` is expected to fail.
