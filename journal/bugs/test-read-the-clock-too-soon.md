# A test read the clock before the answer that it compared with it

**Found by** a run of CI. `Clocks.AnOriginSixMinutesAheadErasesNothingAndDatesNothingAhead` failed once, with totals that seemed to be dated 1,057 ms ahead.

**Cause.** The wait for the totals and the reading of the clock were two arguments of one assertion, and the compiler evaluated the clock first.
The origin's log has the previous request at the very millisecond of that reading. The totals came over a second later, and their date was true.

**Fix.** The clock is read after the answer. The limit is the same.
