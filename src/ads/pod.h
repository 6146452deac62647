// A viewer's *pod* is the ads that they get in one break, in order.
//
// Lengths are counted in *slots*. A slot is a whole fraction of a segment, about a second long, that starts
// with a key frame, so two ads can share a segment. Every segment of a break takes the same number of slots.
// What a segment shows therefore follows from its number, before it has been sealed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "model/ad_play.h"
#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::ads {

using pod = absl::InlinedVector<creative_id, 16>;

inline bool is_withdrawn(const model::creative& one) {
  return one.page_hashes().empty();
}

/// Picture and sound do.
bool carries_ads(const model::track& one);
/// Whether it was encoded for some rendition in the seal, and for some commentary if there are any.
bool fits(const model::creative& one, const model::seal& sealed);

/// Whether it fits, and was encoded for this track. Any other plays the match through a break.
bool plays_in(const model::creative& one, const model::seal& sealed, track_id track);

/// Why it was not encoded for this known track, as a clause. Empty if it was.
std::string cause_to_go_without(const model::creative& one, const model::seal& sealed, track_id track);
constexpr const char* new_to_creative = "its format is newer than a creative, which must be uploaded again";
/// Leaves only what its counts need.
void withdraw(model::advertising& all, int creative);

/// The creative of that name that has not been withdrawn.
std::optional<creative_id> find_creative(const model::advertising& all, std::string_view name);

/// Draws from the break's ads by weight, each at most once, until no other fits. It is a pure function, so
/// every edge agrees.
pod planned_pod(const model::advertising& all, const model::ad_break& pause, const session_claims& session);

/// The creative that had the chosen one's name when the break began: itself, or its replacement.
std::optional<creative_id> creative_in(const model::advertising& all, const model::ad_break& pause,
                                       creative_id chosen);

/// Takes an ad server's choices in order, each at most once, and passes over any that no longer fits.
pod fitting_pod(const model::advertising& all, const model::ad_break& pause, const pod& chosen);

/// Empty once the pod has played. The segment is in the break.
ad_window window_of(const model::advertising& all, const model::ad_break& pause, const pod& ads,
                    segment_number segment);

inline ad_length length_of(const model::advertising& all, creative_id creative) {
  return {all.creatives(creative).slots(), all.slots_per_segment()};
}

/// Of the ad that the segment's window begins with. The segment's receipt is for that one.
inline ad_play play_of(const model::advertising& all, const ad_window& window, segment_number segment) {
  return {.creative = window.creatives.front(),
          .first = segment - (window.first_slot / all.slots_per_segment()),
          .head_slots = window.first_slot % all.slots_per_segment(),
          .length = length_of(all, window.creatives.front())};
}

}  // namespace touchline::ads
