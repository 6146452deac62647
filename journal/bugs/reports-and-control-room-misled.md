# The sponsor's report and the control room misled

**Found by** the two models that tested the pages.

**How it showed.** A sponsor with a long Arabic name got no files, and a new match got the frame of a deleted one of the same name. On a phone, plots had text of 5.5 px. The control room left out deliveries, cut Arabic names at their beginning, called a drained site "draining", and gave no reason for a site at its `capacity`.

**Cause.** Files were named by the percent-encoded name alone. Plots shrank to fit. The control room read only part of the totals, and showed the status's words as they came.

**Fix.** A long file name ends in a hash, and a kept frame records its match's id. Plots keep their size and scroll, with a shadow where there is more. The control room shows deliveries, lets each name set its direction, and works out the two labels.

**Test.** `tests/control_room/page.test.js` and `tests/operating/test_match_commands.py`.
