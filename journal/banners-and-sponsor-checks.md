# Banners in seals, and sponsors tried at upload

## Which event has the banner

**Problem.** Decoded frames of an eventful match showed a card 1 s after a goal with no banner, and a first-half "Goal
disallowed" still there in the shoot-out. The band chose from the descriptor's list by stamp: the newest event, for 12 s
after it happened.

| Option | Why not |
|---|---|
| A timetable worked out from the stamps alone | Feeds report cards 5 to 20 s late, by when their turn is over. A double substitution can also leave the list of five first. |
| The edge remembers what it has shown | A viewer who is moved, or an edge that has just started, would get other bytes. |
| A queue in the tracker's snapshot | Checkpoints are folded ahead of any seal, so they know no segment's time. |
| **A queue in each seal's figures, made from the seal before** | Chosen. One origin decides, and a descriptor still depends on its own seal alone. |

Whether tracking is live depends on time too, so it is fixed in the same step. It is beside `layer` and not in it, because
a layer must come from the events alone. Every new member follows from a new field of the figures, so seals that cd23e78
stored give the bytes that they gave: the golden file did not change.

The queue was first read from the origin's cached copy of the last seal. The seeded fault test of the prefix rule found
an origin that was catching up and lacked that copy, so the queue is in the match's head. The first queue also dropped a red card that was still waiting at half-time. What is queued now has 12 s into the next period.

## A sponsor is shown whole or refused

**Problem.** "Official bank of the Cup Final. Capital at risk. 18+" was cut before its warning, and billed. Counting
letters at upload cannot work: 105 fit beside a round logo, and not beside a wide one. So an origin draws the band with the
edges' painter, and the painter says what a viewer could not make out. It also shrinks without limit rather than cut, which
covers other renditions, names in a catalogue, and text that was stored earlier.

I had assumed that GdkPixbuf reports a truncated file. It took a JPEG and a WebP with their last tenth missing. It also
skips a PNG's `eXIf` chunk, which Chromium obeys, and does not recognise an SVG that begins with a 5 kB comment.

## Plain bands off the loop

A plain segment's score band was drawn and encoded on the event loop at each new score. A compositing thread now does that
while the source loads, and the bands are held from segment to segment. The alternative was never to wait, and to send an
empty band until the new one is ready. That would take the score off the screen just after a goal, to save one short job.
