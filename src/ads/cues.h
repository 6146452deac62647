// Turns a source's splices into breaks of whole segments. A break starts at the boundary nearest to its cue,
// and keeps its stated length, so that the ads that were sold for it fit. An early return takes effect at the
// next boundary.
//
// Sources repeat their cues, nest one event within another, and may give every event one id. So each event is
// kept by its kind, its id and its time. Its own return ends it, and that ends only the break that it
// began. One with no length also ends at the next of its kind. One that lies within another begins none, and
// one that outlasts a running break gets the rest.
#pragma once

#include <span>

#include "ads/breaks.h"
#include "ads/cues.pb.h"

namespace touchline::ads {

constexpr const char* unfilled_cues = "SCTE-35 breaks that no creative fits";

/// Times are from the start of the newest segment. False if they tell nothing new.
bool add_splices(cue_schedule& schedule, std::span<const media::splice> splices);

/// A new segment starts that long after the newest.
void advance(cue_schedule& schedule, millis by_ms);

struct cued_segment {
  segment_number number = 0;
  millis duration_ms = 0;     // as far as is known
  millis now_ms = 0;          // cluster time
  bool follows_loss = false;  // advance() has covered more than the last segment
};

struct cue_outcome {
  bool changed = false;  // a break began or ended
  bool unfilled = false;
};

/// Carries out the splices that are due at the newest segment, before anything of it is shown.
cue_outcome apply_cues(cue_schedule& schedule, model::catalogue& choices, const cued_segment& segment);

}  // namespace touchline::ads
