// Whether this machine can draw. The painter is a module with many libraries and fonts, any of which a host
// may lack. So a band is drawn as soon as a match needs the painter, which also saves the first segment the
// wait for loading it, and again for as long as that fails.
#pragma once

#include <set>
#include <string>

#include "feed/follower.h"
#include "render/render_scheduler.h"
#include "util/scheduler.h"

namespace touchline::render {

class painter_check {
 public:
  painter_check(util::scheduler& clock, feed::follower& feed, executor run);

  /// Why the last trial failed. Empty if it did not, or there has been none.
  [[nodiscard]] const std::string& failure() const { return failure_; }
  /// It has failed, and a match that has not ended has overlays in the picture.
  [[nodiscard]] bool fails_a_match() const { return !failure_.empty() && !open_matches_.empty(); }
  /// For whoever has failed to draw.
  void try_again();

 private:
  executor run_;
  std::set<match_id> open_matches_;
  std::string failure_;
  bool trying_ = false;
  util::timer retry_;
};

}  // namespace touchline::render
