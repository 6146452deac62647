# An edge that had come back was taken for silent by the first who needed it

**Found by** a model that traced the runs in which [a tester's story](stock-players-shunned-their-first-site.md) still failed. The tester was a model too.

**How it showed.** One of three full sites was lost and came back empty, and then another was lost. The third kept up to 15 stock players too many, who were up to 14 s late, while the first had room.

**Cause.** The players' own records showed it. Those who reached the full edge in its first millisecond were kept, and all who came after were redirected.
An edge takes a peer whose keepalives have stopped unannounced to be silent, until it answers a probe. The peer that had come back had no viewers, so it sent no keepalives, and nobody had probed it.
The first redirect sent the probe, and a whole wave was judged before the answer came.

**Fix.** An edge probes any peer in service whose keepalives have been missing for 2 s, until it answers.

**Cost.** A silent peer gets a one-byte message every 500 ms from each edge that it was sending keepalives to, until it is marked dead.

**Test.** `standby.a_machine_that_has_come_back_empty_is_known_to_answer_before_anyone_is_sent_there`. On real processes the story passed 5 runs of 5, where it had passed 4 of 10.
