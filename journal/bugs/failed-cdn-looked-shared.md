# When the CDN failed, viewers were named as sharers

**Found by** the model that tested at full size.

**How it showed.** With full links and the CDN down for 39 s, the status named 15 of 60 viewers, each of whom had one screen.

**Cause.** Each redirect to the CDN counted as a copy, and a player that got nothing there asked again.

**Fix.** An answer that points to the CDN counts only while the edge's probe finds the CDN working.

**Test.** `screens_at_a_cdn.one_may_keep_asking_while_it_is_sent_to_a_failing_cdn`.
