# One odd segment had creatives refused

An ad is encoded for the commonest length among the last 15 segments, and the first creative fixes that length for the match. In a match's first seconds, or after a fault, a short segment could be the commonest.
A later creative then got 409. Worse, a first one fixed the wrong length for good.

Refusing early uploads with 503 would have moved the wait into every script. Instead, an upload waits until most segments, and at least three, have one length. Once the length is fixed, any recent segment that has it is used.
The wait ends after 15 segments, or when none has come for 10 s, so a stopped or irregular encoder still gets an answer. `specimen_test.cpp` fails without the new choice.
