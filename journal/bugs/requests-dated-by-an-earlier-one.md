# A connection's requests kept the arrival time of an earlier one

**Found by** the guards tester, a model.

**How it showed.** A client with three long polls in flight on one connection got 204 after 4.1, 2.1 and 0.1 s, with `wait`
at 10 s. One that sent an empty line after a body got 503 "waited so long" for every later change.

**Cause.** All unparsed input shared one date, which was handed on for as long as anything lay behind the current request.
An empty line was dropped without clearing it.

**Fix.** Each read keeps its own date until its bytes have been parsed, and a request takes the date of its first byte.
Beyond 32 waiting reads the newest share a date, which errs early.

**Options.** Clearing the date when the input empties mends only the empty line. Taking the newest read's date would make a
request that lay in a frozen process look young.

**Tests.** `Arrival.MovesOnThoughARequestAlwaysWaitsBehind` and `Arrival.OwesNothingToAnEmptyLineAfterAnEarlierBody`.
