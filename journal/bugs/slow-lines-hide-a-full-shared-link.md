# Viewers' slow lines hide that a shared link is full

Open. No fix has been tried, and it has no test.

**Found by** the tester of the last fixes for viewers, a model.

**How it showed.** Three sites shared 100 Mbit/s, and the video had 3 Mbit/s. So 32 viewers fitted, and about 20 should have been admitted.

| Lines, and where joins came | Admitted | Late segments | Longest wait |
|---|---|---|---|
| 5 Mbit/s, spread | 20 and 20 | 0 | 1.8 s |
| 5 Mbit/s, at one site | 30 and 31 | 31 and 39 of 745 | 2.7 s |
| 4 Mbit/s, at one site | 38 and 37 | 450 of 840, and 441 of 832 | 9.4 s, and growing |
| 4 Mbit/s, spread | 34 | 383 of 795 | 5.6 s |

**Cause, by the tester's trace.** The lines pace the downloads, which so take no longer as the link fills. An edge also disbelieves a much smaller one that calls the link full,
which let in four or five more. The code from before that rule was not compared.
