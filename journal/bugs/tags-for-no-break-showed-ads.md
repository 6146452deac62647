# Tags that mean no break put ads over play

**Found by** the model that tested connectors.

**How it showed.** `EXT-X-CUE-OUT:0` with `EXT-X-CUE-IN` began a break of 20 minutes. A return that repeated its start's bytes began a second break. A cancelled date range was played.

**Cause.** A return at a start's moment was ignored, the tag's own `CUE-IN` was not read, and `ingest` passed a cancellation on before its cue.

**Fix.** Such a return makes the break empty, unless it ends an earlier one. The tag says whether its bytes are a return. A playlist's cancellations are carried out as it is read.

**Test.** `cues.a_return_at_the_moment_of_a_start_with_no_length_means_no_break_unless_it_ends_another`, `hls_cues.a_tag_for_a_return_may_repeat_the_bytes_of_the_start` and `hls_cues.a_later_tag_withdraws_an_earlier_one_of_its_event`.
