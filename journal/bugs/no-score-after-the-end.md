# The watch page had no score after the end, or waited for good

**Found by** a tester of the pages, a model.

**How it showed.** A new tab after the end, or a reload by someone who had paused, said only that the match had ended. With a token that had expired,
a reload said "Waiting for the picture…" for good, or played the last minute again from an earlier score.

**Cause.** The score was only in segments, so only a tab that had played the last one had it. With an expired token the page could not even learn of the end, and resumed its session.
The module then had two faults of its own. hls.js begins an ended playlist at its start. And the module held back an ended playlist while *any* segment was on its way into the buffer:
the first picture waited for the sound, whose playlist waited for that picture.

**Fix.** Ending a match stores its score and shoot-out in the match's own record, which every node has. `GET …/result` gives them, by a token or under a session's URL.
A playlist now waits only for its own track, and a session that resumes after the end starts where it left off.

| Option | Why not |
|---|---|
| The page joins, and reads the last segment | A join can end another of the member's sessions, and needs a sponsor. Segments go after an hour. |
| Edges read the last seal | Seals go after an hour too, and links are opened the next morning. |
| Keep the last seal's figures whole | They are 1 KB for every kept match, at every node. The result is under 100 bytes. |
| The page saves the last overlay that it *buffered* | It helps no new tab, and is wrong for a tab that was offline. |

**What remains.** A match that an earlier release ended has no stored result. Someone whose token has expired, and who first returns after the sessions have closed, is told only that it has ended.

**Tests.** `tests/cluster_processes/result_test.cpp`, "shows the final score…" in `tests/web/watch_choices.test.js`, and the last test of `tests/web/player_commentary.test.js`.
