# A track that only part of a match had broke rewinding and replays

**Found by** the testers of playback and of where features meet, who are models.

**How it showed.** After an encoder added a rendition, the player module and Shaka showed nothing of earlier video, and hls.js and dash.js skipped to where it began. If the last encoder had no sound, the whole replay was silent.

**Cause.** There were three rules. A master offered the newest seal's tracks, a media playlist began at its track's first seal, and a request got 404 where the seal lacked the track.

**Fix.** `manifest::source_of` says what a track plays in a segment: its own media, another track's, silence, or a gap. Lists and requests both go by it. A viewer who starts in old video is offered the tracks that play both there and at the newest segment.
Edges make the silence, so it also covers a backup that has no sound, and sound that is missing in parts. Both were gaps.

| Option | Verdict |
|---|---|
| Offer only the tracks that exist at the start | A match that began with a silent card would have a silent replay. Not built. |
| Add a new track to the seals that an edge holds | Edges pass seals on and store them, so what they held would depend on when it came. Not built. |
| A new DASH period where a track begins | Seals would have to say so, and stored ones do not. Not built. |

**What remains.** A stand-in is chosen by the track's newest description, so a third encoder that gives the track another size can change the choice. DASH still lists a gap of one track that nothing can stand in for, since a period's numbers are consecutive.

**Test.** `listings.ChangingTracks` has seeded players pause, seek and change edge through three encoders, and decodes the replay's sound. hls.js, dash.js and Shaka also played from silence into sound and back, both encrypted and in parts.
