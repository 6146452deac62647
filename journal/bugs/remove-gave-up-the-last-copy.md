# You restore a backup that lacks one edge, and `remove` another that has since been retired

Open. **Found by** an operator tester, a model.

**How it shows.** The totals get 503 for good. Restore the retired machine too, before you remove it.

**Cause,** from reading. `remove` counts a replica that was restored empty towards the majority.

It has no test yet.
