// When breaks begin and end. The catalogue holds the latest, and each seal within it holds a copy.
#pragma once

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::ads {

/// It is also the length of a break whose cue gives none.
constexpr millis max_break_ms = 1'200'000;

inline bool covers(const model::ad_break& pause, segment_number segment) {
  return segment >= pause.first_segment() && segment < pause.end_segment();
}

/// How many whole slots fit. The match has had a creative.
std::uint32_t slots_in(const model::advertising& all, millis duration_ms);

bool has_creative_for(const model::advertising& all, millis duration_ms);

struct break_start {
  segment_number first_segment = 0;
  millis duration_ms = 0;
  millis now_ms = 0;  // cluster time
};

/// It takes the plan as it is now. The match has had a creative.
void begin_break(model::advertising& all, const break_start& start);

/// Returns to the match from that segment on. False if that changes nothing.
bool end_break(model::advertising& all, segment_number segment);

}  // namespace touchline::ads
