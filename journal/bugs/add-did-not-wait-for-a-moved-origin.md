# `add` reported success while a moved origin was not running

A model tester moved an origin as the manual says: edit its host, run `keys`, and run `add`. With the new host still down, `add` exited with 0 in 0.3 s.
An operator who then moved a second origin would have lost the quorum.

`add` waited only for origins whose address it had itself changed in `cluster.json`. But `keys` rewrites that file too, so no move was left to see.
Having `keys` leave the file alone would have mended one path, and a repeated `add` would still have said yes. So an `add` that has nothing to add now waits for every origin, as it already did for every edge.
One that does add an edge still works while an origin is down.

The test is in `origin_machines_test.cpp`. It had started the new host before `add`, and then polled its health, which hid this.
