# With no stated rate, a hopeful estimate overfilled the room for lost sites

**Found by** a model that played a passing simulation on more seeds.

**How it showed.** Twelve full sites lost two. Some edges ended with 101 viewers on links that carry about 98, and stayed late.

**Cause.** An edge's estimate of its link swings by a tenth. At its peaks the edge took in displaced viewers, who then counted as its own and never moved on.

**Options.** Each row has the late segments of six seeds, from 10 to 20 s after the loss.

| Change | Late |
|---|---|
| Before planned rates | 0, 15, 0, 0, 0, 30 |
| With them | 50, 20, 5, 0, 0, 45 |
| One who is given a place in the reserve stays displaced. **Kept.** | Over 20, 0, 9, 1, 0, 19 |
| And an estimated rate gives the displaced none of the slack. **Kept.** | 4, 0, 0, 0, 0, 0 |
| Those two, and the lower estimate of two periods | 46, 0, 29, 0, 10, 36 |
| Those two, and every arrival beyond the reserve is redirected before it is served | 34, 0, 7, 8, 0, 1 |
| Those two, and a mostly busy link forgets a slow burst by 4% a period, not 10%. **Kept.** | 0, 0, 0, 0, 0, 1 |

Using 4% on every link admitted 444 of a sudden crowd where its test wants 450, so links that are under 60% busy keep the 10%. The first seed is sensitive: 5% gave 21 late, and 6% gave 4.

With seats, none of 17 seeds has late video.

**Test.** `link_capacity.displaced_viewers_fit_when_two_sites_of_twelve_are_lost`, which plays three of them.
