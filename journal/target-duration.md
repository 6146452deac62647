# A target duration that cannot change

**Problem.** The target followed the longest listed segment, and went 2, 5, 2. HLS forbids a change, and also forbids a segment
longer than the target. So it must be chosen before the long segment is known.

| Option | Outcome |
|---|---|
| Let it rise but never fall | Still a change. |
| Fix it at 2, and refuse longer segments | ffmpeg ignores answers, so this loses video. |
| Fix it at 2, and list a long segment as 2 s | The playlist's timeline would be wrong. |
| **Fix it at the first segment's length plus 4 s** | Both rules hold through two missed key frames. Chosen, with `max_segment_s` for encoders that can promise better. |

Players start three target durations from the end, which would be 18 s and not 6. `HOLD-BACK` may not be below three targets,
so the master playlist has `EXT-X-START`. It is not in the media playlist, which our own player reads, and which starts two
segments behind. That player used to count in target durations too. Only hls.js and ffmpeg were tried.
The tag has since [moved to the media playlists](bugs/ffmpeg-9-refused-the-master.md), and `touchline ingest`
[states a target of its own](bugs/browsers-playlists-were-short.md).

The origin fixes the target in the first seal, and not each edge for itself, because an edge that joins late has never seen the
first segment. The peak bit rate travels in the same way.

## Age

A segment was too old by the clock, or by own times. Both jump in a stall, so listed segments answered 410. Age is now the sum of
the durations that follow. My first fix changed only the edge, and the test still failed: the origin erased seals by own time too.
