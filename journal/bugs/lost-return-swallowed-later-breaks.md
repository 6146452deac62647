# One lost return swallowed every cued break for 20 minutes

**Found by** the leads tester, a model. A `splice_insert` stated no length, and the link lost its return. Two later breaks got no ads.

**Cause.** A running event with no length held every later event as nested, even one of its own kind.

**Fix.** It ends when another of its kind starts. A start that may be its repeat, since it has the same id and no length, still changes nothing.

**Test.** `cues.a_break_whose_return_is_lost_ends_at_the_next_of_its_kind`.
