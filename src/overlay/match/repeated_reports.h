// Two sources can report one incident, as when a desk sends a goal by hand and the supplier then returns.
//
// - Two reports from one source are always two incidents.
// - The merged incident has the first report's `seq`, so it is not news again.
// - Reports are kept as they came, so amending or deleting one of them parts them again.
//
// report_pairing.h says which reports belong together.
#pragma once

#include "overlay/state.pb.h"

namespace touchline::overlay {

/// For an amendment, so that a corrected scorer does not part two reports.
void note_earlier_players(incident& amended, const incident& before);

struct merge_findings {
  bool kicks_come_as_goals = false;  // one source has sent as a goal what another has sent as a kick
};

/// Takes a state that has nothing derived.
merge_findings merge_repeated_reports(match_state& state);
/// Puts back every incident as it was before that.
void unmerge_reports(match_state& state);

}  // namespace touchline::overlay
