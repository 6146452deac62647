// When breaks begin and end. The catalogue holds the latest, and each seal within it holds a copy.
#pragma once

#include "model/ad_decision.h"
#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::ads {

/// It is also the length of a break whose cue gives none.
constexpr millis max_break_ms = 1'200'000;

inline bool covers(const model::ad_break& pause, segment_number segment) {
  return segment >= pause.first_segment() && segment < pause.end_segment();
}

inline ad_opportunity opportunity_of(const model::ad_break& pause) {
  return {pause.number(), pause.server_revision()};
}

inline ad_opportunity next_opportunity(const model::advertising& all) {
  return {all.latest_break().number() + 1, all.server_revision()};
}

/// The server whose answers the break uses, or null. A break of 0.6.0 does not say, so it has the plan's.
inline const model::ad_server* server_of(const model::advertising& all, const model::ad_break& pause) {
  if (pause.creative_count() == 0) {
    return all.has_server() ? &all.server() : nullptr;
  }
  return pause.has_server() ? &pause.server() : nullptr;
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
