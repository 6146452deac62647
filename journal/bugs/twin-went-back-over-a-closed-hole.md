# A twin took the picture back over a hole that the live one had closed

**Found by** the tester operator5, a model, with two real `ingest`s.

**How it showed.** The live encoder lost its source for 14 s while its [twin](../twins.md) could reach no origin. The live one published again, and then the twin came back with its backlog.
Viewers got frames 515-649, 1000-1114 and then 765-1414. Own times never go back, so four segments showed a goal before its picture.

**Cause.** `ingest` closes a hole of over 10 s, so the offset between the two timelines had changed by 14 s. Twins part when they give one stretch different names, and that failed in two ways.

1. A twin's backlog of spent segments is refused without a write. Those were the very segments whose names differed, so the origins never kept the difference.
2. A name covered only a segment's first frame. The segment in which the hole was closed had the same name from both, so for 2 s no name differed at all.
   This was found by reading, and then shown by letting the twin return sooner: viewers got 515-649, 1000-1014 and then 665-1364.

**Fix.** A spent segment goes unwritten only if writing it would not change where viewers are on its timeline. A whole segment's name also covers each splice in it, by its place and the number of the frame that follows.
Two that make the same splice still give the same name. The first fix costs a write for each segment that changes the offset.

| Option | Why not |
|---|---|
| Part twins when capture times jump | For up to 10 s after a long hole, `ingest` keeps its former offset on purpose. The segment after the hole was dated 14 s early. |
| Part twins when arrivals jump | A source that pauses for both, or a queue, looks the same, and true twins would lose frames there. |
| Fill the rest of the segment, and splice at its end | The splice is made by the reader, for sound too, before segments are planned. |

Those three were weighed on paper only.

**A wrong guess.** In parts, the open segment was expected to have closed short during the hole, so that no frame from after it could join it. It stays open.

**What is left.** Both cases were seen with real processes after the fix, and neither showed a goal early.

- In parts, the name has gone out before the splice. A twin that returns before the live one's next segment opens goes on in mid-segment: viewers got 565-699, 1050-1054 and then 705-1364.
  A cure needs a mark within the part, and names that change as a segment grows, without parting two that make the same splice at different moments.
- If the live one also dies while its capture times are still early, the other is an ordinary backup, and nothing shows that its backlog is old: viewers got 515-649, 1000-1014 and then 665-1364.
  In a run in which it died after its capture times had caught up, the picture went only forward.

**Tests.** `Twins.GoOnlyForwardWhenOneReturnsWithWhatTheLiveOneHasSkipped` shows the first cause, and `encoder.names` the second. What is left has two expected failures:
`Twins.known_issue_one_goes_back_if_the_other_dies_just_after_it_has_skipped`, and `test_known_issue_in_parts_the_name_has_gone_out_before_the_hole` in `encoder.names`.
