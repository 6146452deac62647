# Silent nodes looked like lost impressions

**How it showed.** Two edges of five were killed during a rehearsal, outside its scenario. The report said that promise 3 broke, though every impression was counted. The crashes were two lines at the foot of the page, with no time.

**Cause.** The audit asked up to four random nodes about each sampled session, and compared whatever the last one gave. It avoided only nodes that a happening held, and took no answer for a wrong one.

**Fix.** Silence and 503 say nothing, so it asks other nodes for up to 30 s. Sessions that are still unread make the run incomplete. The report lists `unplanned_stops`, and its page shows them at the top and on the plots.
