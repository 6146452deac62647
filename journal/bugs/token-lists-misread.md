# A token with 256 sponsors as text was refused, and three other claims were misread

**Found by** the guards tester, a model.

**How it showed.** 256 names between commas got 401, "over 256". `*` beside other names did not mean all. `"matches": null` beside
`"custom:matches"` allowed every match. An object was accepted as `aud` if one of its values was the audience.

**Cause.** The whole text was kept as one more name, in case the name had a comma, and was counted. The other three tested for
the usual shape only.

**Fix.** The whole text is kept only where there is room for it, a null claim counts as absent, `*` counts anywhere in a list, and an
object is no audience.

**Test.** `MemberToken.AListMeansTheSameHoweverItIsWritten`.
