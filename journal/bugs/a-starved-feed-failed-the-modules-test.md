# A starved feed failed the test of the module's lateness

**Found by** a developer, a model, while looking for the cause of a failed CI run.

**How it showed.** CI failed in `make test`, and the part of its log that was kept did not say in which test. `.ci/run` now ends with the tests that failed and what they printed.
The failure did not recur on the same commit, in one whole run and in three each of 67 suites of real processes, at a load average of 30 to 110. The property tests passed 20,000 cases each.
The one exception was `web_player`, with a segment 4.4 s late. Its case of a drain then failed 4 of 72 runs on busy cores, all in the same few seconds. Whether CI failed there is not known, and [another test](new-segment-was-answered-as-a-repeat.md) that failed later is likelier.

**Cause.** The test measures from when a segment should have been published. In the record that was read, the drain had ended 25 s earlier, and the edge answered 204 on time while each segment came later than the last.
The built-in feed encodes as it goes. With eight busy processes a core, a segment's frames took 1.1 to 1.5 s to pass to ffmpeg, of the 2 s that it has.

**Fix.** The suite has the machine to itself, like the others that must keep up in real time. Its cases run side by side, one for every eight cores, so that CI takes little longer. No limit changed.
A tester, a model, checked that: the assertions, limits and faults are the same, but other suites no longer load the machine meanwhile.

**Options.** Measuring from when an origin had the segment would hide a fault that holds up the origins. Recorded video would leave out the overlays in the picture.
A pipe of 1 MB in place of the socket took 0.4 to 1.4 s in the same trial, so it would only move the threshold.
