# A track has a kind, a codec and a role, and stands in only for its like

**Problem.** A track was video or else sound, with a size or a language. Model testers sent ladders as broadcasters make them.
[H.264 was filled in with HEVC](bugs/filled-in-from-another-codec.md), [a Dolby track stopped hls.js](bugs/dolby-stopped-hlsjs.md),
[trick play was offered as a rendition](bugs/trick-play-as-a-rendition.md), and [the master misdescribed its tracks](bugs/master-misdescribed-tracks.md).
By reading, subtitles in fMP4 were offered as a commentary, and an audio description could be a viewer's default.

## The model

A track's kind is an enum in the field that held `bool video`, with sound as 0 and video as 1. So stored seals need no migration, and
older edges read new ones. Subtitles and data never reach a seal.

Three places choose one track for another: the origin's lending, the matching of tracks at a restart, and an edge's lower rendition.
All now use `model::are_like`. Codecs are compared by family. Whole strings would not do, since the rungs of one ladder differ in
level and often in profile. The four letters alone would not do either, since many devices decode HEVC Main and not Main 10.

| Question | Options | Choice |
|---|---|---|
| A commentary with no like is missing. | Only silence or a gap; or any sound, as before | Silence, then an ordinary commentary in the same codec, then a gap. Silence exists only for a live track of AAC-LC in mono or stereo, and [a gap stalls players](bugs/gap-in-the-only-commentary.md). Nobody is given an audio description. |
| A backup calls Spanish a dub where the first encoder gave it no role, or has it in mono. | A new track; or the same | The same, once no exact like is left. A new track would leave every Spanish viewer with English. |
| A backup lacks a codec altogether. | Hand its tracks another codec; or gaps | Gaps. Shaka stops with an error when a variant changes codec, and a player can leave a variant that has gaps. Track 0 is the exception, since a seal needs a base. |
| Track 0 and all its likes lose a segment. | Another codec leads; or nobody does | Nobody, as with a single rendition, so no viewer has a skipped number. Once they have stopped, another codec leads, and track 0 is marked absent and has gaps. |
| Other camera angles | `EXT-X-MEDIA:TYPE=VIDEO`; or leave them out | Left out and listed. Bands, receipts and the lower rendition all assume one picture. |
| The files of a track that is left out | Refuse them; or drop them | Dropped after 1.5 s, with the cause in `status`. They can arrive before the playlist that explains them, and a packager may stop at a refusal. |

A playlist of I-frames often names the very files of a rendition. So an init is left out only if every playlist that names it is.

Sound inside the pictures' files is listed, with no URI, once there is other sound. Otherwise a lone audio description would be
everyone's default. That also made hls.js play such a match, where it had stopped with `bufferAppendError`. Shaka 5.3 stops with error
3014 either way: it takes sound out of a picture's files only in MPEG-TS.

## The manifest model

Playlists were printed straight from seals, inside `overlay/`. `src/manifest` now has two steps. `presentation` and `segment_list`
make every choice, and know no format. `hls.h` prints them. Another format, another kind of track, or other URLs for segments each
change one step.

**Not tried.** No Apple player, television or Dolby decoder has played these masters.
