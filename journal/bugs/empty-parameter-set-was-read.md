# A slate read past an empty parameter set

**Found by** the H.264 fuzzer, in CI.

**How it showed.** An init whose `avcC` box gave a parameter set a length of 0 stopped the fuzzer at an assertion of the standard library. A release build read the byte that followed instead.

**Cause.** Slates for `avc3` look at the type of each parameter set in the init. `split_sample` refused an empty NAL unit, but the reader of `avcC` did not.

**Fix.** That reader refuses it too, so no NAL unit that either returns is empty.

**Test.** `slate_of.an_empty_parameter_set_is_refused`, and the fuzzer's seed `h264.empty-parameter-set`.
