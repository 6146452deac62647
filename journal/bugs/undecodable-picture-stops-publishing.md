# A picture that did not decode stopped all publishing, and lost the sound

**Found by** the ingest tester, a model.

**How it showed.** For 26 s a source's pictures lacked their parameter sets. Nothing was published meanwhile, and all
but the last 20 s of the sound was lost.

**Cause.** The last frame was repeated only when video packets stopped coming, and not when frames stopped coming out
of the decoder.

**Fix.** It is also repeated once the decoder has taken more than it can hold back. After 30 s of that `ingest` exits
with 2, so that a backup takes over and a supervisor starts it afresh.

**Tests.** `test_the_last_picture_is_held_while_none_can_be_decoded`, in `tests/encoder/test_sources.py`.
