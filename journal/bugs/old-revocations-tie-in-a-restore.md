# You restore a backup of 0.4.0, and that release changed one of its revocations afterwards

Open. **Found by** a tester of the session store's fixes, a model.

**How it shows.** That later change is undone.

**Cause,** from reading. Every entry that 0.4.0 wrote is dated 0, so the backup wins the tie.

It has no test yet.
