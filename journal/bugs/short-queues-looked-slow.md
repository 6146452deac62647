# Stock players made an edge doubt a true link rate

**Found by** the drills' tester, a model.

**How it showed.** On links that nothing limited, every edge warned that its link carried less than stated. 63 to 69 of 80 players got in, where 90 fit.

**Cause.** The link's speed was the bytes handed over while responses waited. Stock players form many short queues, and each waits for a response that was handed over before it formed. So a queue of one had a speed near 0.

**Fix.** A wait for the stated pace is credited with the bytes that leave at that pace. A wait that the network causes is measured as before.

**Test.** `room.short_queues_behind_an_edges_own_pace_say_nothing_of_its_link`.
