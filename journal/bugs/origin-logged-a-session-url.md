# An origin logged a session's URL that was sent to it

**Found by** a tester, a model, by reading.

**Cause.** Any `PUT` of a media file is taken for an encoder's, so that a wrong URL shows in the log. The path of a session's segment holds its token.

**Fix.** The logged path ends at `/v1/s/`.

**Test.** `test_a_sessions_url_is_not_logged`, in `tests/encoder/test_uploads.py`.
