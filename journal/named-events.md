# Events with their own ids

**Problem.** Real suppliers have their own ids, several feeds and corrections. An adapter had to merge them into one gapless `seq`, and keep its own map of ids, since events could not be read back.
A corrected scorer put "Goal disallowed" on air.

The origins now turn a named event into an ordinary numbered one, in the same compare-and-set that stores it. The prefix rule and the tracker never see an id. The question was where to keep the ids,
since a batch is erased once a segment shows it. These options were worked out on paper, and only the last was built.

| Where | Outcome |
|---|---|
| In the event head | 4,000 events of a match would add 100 kB to a record that tracking rewrites ten times a second. |
| One etcd key for each id | A transaction has at most 128 operations, so a batch would no longer be stored whole. Each event would cost a read. |
| In the tracker, which drops repeats as it folds | The publisher could not be told of a conflict, and every repeat would take a number. |
| **One more record with each batch, never rewritten** | Chosen. It has a summary of each event but tracking, and is also what is read back. An origin that is behind reads the rest when it first needs them. |

Three hours of tracking at 25 Hz are 270,000 frames, which is too many ids to keep. A source's frames come in order of time, so the head keeps only its newest stamp, and the fingerprints of the frames with that stamp.

**Why `revision` is needed.** "The same id with other content amends it" is friendlier. But a retry of the first version that lay in a proxy would then undo the correction.

Added time, VAR checks and figures are fields of their own in the match's state, and not new kinds of incident. An older edge ignores an unknown field, but would announce an unknown kind as a correction.

**A wrong first design.** A retraction acted once, as it came. A model that checked the result then found five amendments that were confirmed and lost, such as a change of side while a goal was disallowed.
Retractions are now applied again after every amendment. An amended period gives back the goals that were taken for kicks.

**The same mistake in notices.** Added time and a VAR check were each one field that the next event overwrote, and a figure kept two values. So deleting an added time hid the one before it, deleting a verdict did not
resume its check, and amending a check that a retraction had ended put it back on air. All three are now lists of the last eight events, and what is in force is worked out afresh for each seal.
Keeping every one would let a supplier who repeats its figures each second add megabytes to the tracker's snapshot.

## A silent feed

One time-out cannot suit both tracking and a feed of goals. Each source is judged by its own average gap, and only while a period runs. The factor of 30 is a guess that allows two minutes for an injury in a feed of passes.
It has not been tried on a live supplier. A source that [has been replaced](bugs/replaced-supplier-stays-silent.md) is not listed.
