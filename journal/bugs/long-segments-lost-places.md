# With long segments, edges forgot stock players between them

**Found by** the model that tested at full size.

**How it showed.** With segments of 6 s behind HAProxy, edges whose limits added up to 45 admitted 74, and 12 of 295 segments were late.

**Cause.** A player that had come from another edge lost its place if it had been silent for 2 s. Any player counted as gone after 4 s.

**Fix.** Both times, and the life of a place, follow the length of the match's segments.

**Test.** `long_segments.a_stock_player_from_another_edge_keeps_its_place_between_them`.
