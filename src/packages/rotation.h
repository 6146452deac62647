// Which of a package's sponsors a segment shows a session. It is a pure function of the seal's rotation and
// the session, so a turn costs no write and every edge agrees.
//
// Invariant: the turns that are scheduled for a sponsor from the session's join on never add up to more than
// its cap, wherever the viewer goes.
#pragma once

#include "model/match.pb.h"
#include "model/types.h"
#include "packages/last_turn.h"
#include "packages/met_goals.h"

namespace touchline::packages {

/// The odds of an entry that is to have every turn.
constexpr std::uint32_t whole_share = 1'000'000;

/// Its odds are a share of the turns, and not a weight.
inline bool takes_share(const model::package_entry& entry) {
  return entry.goal() != 0 || !entry.after().empty();
}

inline std::uint32_t odds_of(const model::rotation_stage& stage, int entry) {
  return entry < stage.odds_size() ? stage.odds(entry) : 0;
}

inline segment_number first_of_turn(const model::rotation_stage& stage, segment_number number) {
  return number - ((number - stage.first_segment()) % stage.turn_segments());
}

/// The package's sponsors in the stage with that index. Null if 0.6.0 planned it.
const google::protobuf::RepeatedField<std::uint32_t>* sponsors_listed(const model::rotation& rotation,
                                                                      int stage);

/// Which of a rotation's entries a viewer's token and country allow in one stage. It keeps references.
class eligibility {
 public:
  eligibility(const model::rotation& rotation, int stage, const model::catalogue& choices,
              const session_claims& session, country_code country);
  [[nodiscard]] bool may_see(const model::package_entry& entry) const;

 private:
  [[nodiscard]] bool token_allows(std::uint32_t sponsor) const;

  const model::catalogue& choices_;
  const session_claims& session_;
  country_code country_;
  bool allows_all_;
};

/// Whether that choice of sponsor is a package whose turns can depend on where the viewer is.
bool goes_by_country(const model::seal& sealed, std::uint32_t choice);

/// no_sponsor if the session may be shown none of them, or the segment is older than the rotation.
std::uint16_t sponsor_shown(const model::rotation& rotation, const model::catalogue& choices,
                            const session_claims& session, country_code country, segment_number number,
                            last_turn& known);

}  // namespace touchline::packages
