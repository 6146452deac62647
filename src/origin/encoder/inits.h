// Which initialisation segment a segment was made with. An upload of an init changes nothing by itself: it is
// a candidate for the next run to begin. A run that carries on keeps its own, so one that comes late is
// harmless.
#pragma once

#include <string>

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

encoder_init describe_init(std::string hash, const media::init_info& info);

/// `init` has its path and arrival set.
void add_init(encoder_state& state, const encoder_init& init);

struct init_choice {
  const encoder_init* init = nullptr;  // null if none fits the segment
  bool announces_start = false;        // an encoder sent it as it started, at about the segment's time
  bool listed = false;                 // a playlist names it for the segment
};

/// The likeliest init of a run that begins with this segment.
init_choice choose_init(const encoder_state& state, const staged_segment& segment);

/// Gives the run this init, and accounts for its latest upload.
void claim_init(encoder_state& state, encoder_run& run, const encoder_init& init);
/// For a run that turns out to have another.
void release_init(encoder_state& state, const encoder_run& run);
/// For a run that has carried on: if its init has come again, that was no restart.
void claim_resent_init(encoder_state& state, encoder_run& run);

/// A new init that came between this segment and its run's last, and that no new run has claimed. It is
/// either the run's own, changed in mid-stream, or that of an encoder whose first segment is still to come.
const encoder_init* unclaimed_init_before(const encoder_state& state, const encoder_run& run,
                                          const staged_segment& segment);
bool is_listed(const encoder_state& state, const staged_segment& segment, const encoder_init& init);
/// A playlist says that the segment is of another track in the same folder.
bool is_listed_otherwise(const encoder_state& state, const staged_segment& segment, const encoder_init& init);

}  // namespace touchline::origin::encoder
