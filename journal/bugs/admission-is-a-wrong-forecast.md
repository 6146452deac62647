# Edges take on more than their links carry, although the rate is stated

**Open.** No fix has been tried.

**Found by** the models that tested crowds and drills.

| Trigger | What happens | Cause |
|---|---|---|
| People join during a still picture | 240 are admitted where 91 fit, and 41% of video is late. | A viewer reserves what was sent in the last 10 s. |
| An ad break in video of varying rate | A third of the video is late. | Ads are encoded by the peak, and admission goes by the mean. |
| A CDN is set, and players take parts | All are admitted. | A working CDN lifts the limit, but carries no parts. |
| A rolling restart of a full network | 160 are admitted where 142 fit. | An edge that returns offers its room, whatever others' excess. |
| Stock players come to one edge under a shared URL | It takes twice its limit. | `reserve_factor` suits only a share of 50%. |
| Viewers pause for over 30 s | They return past every limit. | A lapsed viewer looks like a displaced one. |
| Joins before the first 6 s segment | Three times too many are admitted. | The reservation is for 2 s of video. |
| Links limit the audience | `status` does not say that it would not fit without a site. | It compares with `capacity`. |
| An encoder's outage, or ordinary stock players | Joins are refused on idle links. | Playlists are charged to few segments, and short queues are taken for the link's speed. |

**Fix to try.** Give each track one planned rate, and have one function turn rates into room for every caller.

**Test.** Expected failures in `tests/known_issues/test_admission.py` show the first, and the fifth to eighth.
