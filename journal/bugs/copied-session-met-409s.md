# A second device's change waited through a run of 409s

**Found by** a viewers tester, a model, by reading. It was shown only against scripted nodes.

**Cause.** `toJSON()` gives a copy the same `sender`, which a reload needs. A second device or a duplicated tab then had to count up past every attempt
of the first, with a back-off after each round.

**Fix.** After a 409 the session takes a new sender. Its earlier attempts are all outdated by the number that it met, so none can land later.

**Test.** "a copy whose numbers another device has used…", in `tests/web/session.test.js`.
