# Stock players of a match in parts missed subtitles, or showed only their ends

**Open,** in part.

**Found by** a tester of features in combination, a model. With `ingest --parts 5` and cues of 1.4 s, two hls.js with the manual's settings never showed 6 and 7 cues of 12. A third, and Shaka, showed most for 0.4 s.

**Cause.** Subtitles have no parts, so their file is listed only when its segment has closed. A player at the live edge is by then 0.7 s or more into that segment, and late cues lie at its very start.
The manual's `xhrSetup` also turned off blocking reloads for subtitles, so hls.js polled, and got each file up to a segment later still.

**Fix.** The manual's code keeps blocking reloads for every playlist once the match has parts. In one play, three hls.js then showed every cue for 1.2 to 1.4 s. Shaka showed every cue for 0.8 to 1.4 s in that play. No test plays this.

**What remains.** The start of a cue can be missed, by as much as the player is nearer to live than a segment. These were weighed on paper.

| Option | Why not |
|---|---|
| Parts for subtitles | `ingest` sends one request at a time, so its cues cannot pass the segment that is on its way. An open segment would also need cues of its own, in every seal of a part. |
| Move each cue past the end of the segment that lists it | Every viewer of the match would get its cues 2 to 4 s late, to give some the first half second. |

**Test.** `dash.known_issue_subtitles_are_listed_as_far_as_the_pictures_parts_are` is the expected failure.
