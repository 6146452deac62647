# Viewers of the CDN waited behind other viewers' backlog

**Found by** the model that checked a record of clients' requests on full links.

**How it showed.** An encoder sent three segments at once. 44 of 60 apps whose video came from the CDN were late by up to 7 s, although each needed only 1 KB from its edge.

**Cause.** An answer that points to the CDN waited in the queue like a whole segment, and was given up like one once it was 2 s old.

**Fix.** Such an answer goes first and is never given up, unless the edge is short of processor. The tester's longest wait was then 641 ms.

**Test.** `cdn_queue.those_who_are_there_do_not_wait_for_a_backlog_of_other_viewers_video`.
