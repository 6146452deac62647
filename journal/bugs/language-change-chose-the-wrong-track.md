# A change of language chose another track than a join in that language does

**Found by** the model that tested where clients' features meet.

**How it showed.** `zh-Hant` got subtitles in `zh-Hans`. A language with no commentary got the first commentary, and not the default.

**Cause.** The module had rules of its own, one for sound and one for text.

**Fix.** One function finds the nearest track of either kind. If there is none, the module reads the master playlist again, and takes its default.

**Test.** `tests/web/playlist.test.js` and `tests/web/seeking.test.js`.
