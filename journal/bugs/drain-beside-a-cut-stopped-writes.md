# Draining one site of three, while another was cut from the edges, stopped every write

**Found by** the fourth record tester, a model, by reading. A simulation showed it: 24 of 24 receipts were refused.

**Cause.** A successor that already had the shard reported the handover's first stage as done without reaching anyone. The joint stage then needed its vote, and could neither end nor confirm.

**Fix.** In the first stage, too, each successor makes an empty write at a majority. The drain now waits for the cut to heal, while the old replicas go on.

**Cost.** One more round trip for each handover.

**Test.** `ShardRepair.ADrainBesideASiteThatHearsOnlyTheOriginsWaitsAndStopsNoWrite`.
