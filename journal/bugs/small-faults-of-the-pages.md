# Five small faults of the watch page and the control room

**Found by** a tester of the pages, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On an upright phone, the page's banner covered half of the picture's score band. | Banners stood at the foot of the picture, where the bands are. | They go to its top when it has them. Ending them above the bands would hold only for a picture of 16:9. | `tests/web/watch_page.test.js` |
| Picking a sponsor that had just been withdrawn showed the API's error, with ids. | The page passed `detail` on, which is written for programmers. | It has its own words for each status. | `tests/web/watch_choices.test.js` |
| With two sites down, the headline had the same warning for each of 14 matches. | The status listed stale totals match by match, though one lost shard stales them all. | It is one problem, which counts them, so `touchline status` gains too. Ended matches still count until their totals are final. | `tests/admin/status_test.cpp` |
| A reload of the control room turned to the first match's impressions. | The pick was not kept. | The tab keeps it. | `tests/control_room/page.test.js` |
| After a wrong token, the control room asked for the operator's. | The message named only that one. | It names the monitor's, which is all that a screen needs. | `tests/control_room/control_room.test.js` |
