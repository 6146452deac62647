// Whether a segment shows a viewer the cards or the clean picture. It is a pure function of the seal and the
// viewer's choices, so it costs no write and every edge agrees.
//
// Invariant: a clean picture has no sponsor, and so no receipt.
#pragma once

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::overlay {

class match_state;

/// Whether a seal with these timed figures is a moment. They hold only events up to the segment's own time,
/// so the cards never come up before their event.
bool has_news(const match_state& figures);

/// `sponsor` is whom the cards would show. A track that has no clean base has the cards, and so has everyone
/// while the picture is marked, since the mark lies under them.
bool shows_clean(const model::seal& sealed, segment_number number, track_id track, combination chosen,
                 std::uint16_t sponsor);

/// What is left of `shown` in that picture. Whoever chose the clean one has no sponsor in either.
combination in_picture(combination shown, bool clean);

}  // namespace touchline::overlay
