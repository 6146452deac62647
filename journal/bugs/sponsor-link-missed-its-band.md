# On a phone on its side, the sponsor's link missed its band

**Found by** an earlier trial of the pages, by a model. At 844 × 390 it was 115 pixels off.

**Cause.** The link was placed within the screen, and the picture is narrower than that.

**Fix.** Where the overlay is in the picture, its box has the picture's shape, 16:9, and is centred as that is.

**Test.** "keeps the sponsor's link over its band…", in `tests/web/watch_page.test.js`.
