# A change of language after a pause of five minutes skipped a segment

**Found by** a tester of the pages, a model.

**How it showed.** All four of our viewers who paused for 300 s and chose another commentary skipped one segment, about 40 s later, where it began.

**Cause.** hls.js's log showed three things, and each was needed.
- The module emptied picture and sound from the second oldest listed segment. That one leaves the playlist within 4 s.
- hls.js began the new commentary at the live edge, since its start position was no longer listed. [The earlier fix](far-behind-commentary.md) had changed only where it *loads* from.
- By the time it came back, the first emptied segment had gone. That left a hole in the sound, which hls.js jumps.

Until a new track plays, hls.js also loads only two segments past its load position. So the sound was fetched at the very end of the playlist all the way, and any delay would have made another hole.

**Fix.** One rule now says what may be emptied, for picture and sound: what there is time to fetch again, and will stay listed for 10 s. hls.js empties nothing
itself. Its change of track is completed at once, so it fetches the new commentary as it would any sound, from where the buffer ends. That relies on three private names of hls.js 1.7. Three such viewers then neither skipped nor stalled. Their change shows about 8 s later than before.

**Wrong at first.** Our first fix left hls.js's change pending, and only moved its load position. It passed every test. Then six viewers changed language and paused at random for 150 s,
while the page listened for each commentary's tone, and two stalled. A segment of sound beyond the emptied part waited for its picture, which hls.js does not load ahead of
the sound while a change is pending. With the present fix the same six, and six more, neither stalled nor skipped.

**Options.**
- Emptying only the picture would leave no hole, but browsers play sound on past a picture that is late.
- Writing new segments over the old, and emptying nothing, would be safest. hls.js chooses what to load by what the buffer lacks, so it would need a stream controller of our own.

**Test.** "skips nothing where the new commentary begins…", in `tests/web/player_commentary.test.js`.
