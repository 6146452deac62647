# A fragment with no samples changed the order of a segment's tracks

**Found by** the fuzzer of segment templates, after 137,000 inputs. It requires the same tracks and timing before and after a rewrite.

**Cause.** The reader listed tracks in the order in which a fragment first named them, even with no samples. The rewrite drops empty fragments,
so the same tracks came back in another order. Comparing them in any order made the input pass, which confirmed that. No harm to viewers is known.

**Fix.** Tracks are listed in the order of their first samples. Loosening the fuzzer's comparison was the other option.

**Test.** The input is among that fuzzer's seeds.
