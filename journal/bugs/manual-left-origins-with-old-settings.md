# The manual left the other origins with a moved origin's old address

**Found by** the tester of the operator's tools, a model. 0.6.0 has it too.

**How it showed.** An origin was moved as the manual said. Later the other two lost their disks, and `recover follow-survivor` published nothing, although all three machines were up.

**Cause.** An origin keeps the others' newest addresses on its disk. Without that disk it has only its settings, and the steps for a move never said to copy those to the other origin hosts.

**Fix.** The steps now say so, as those for `remove` did.

**Test.** None in the repository, since only the manual changed. The tester's story passes with the new step, which was its control.
