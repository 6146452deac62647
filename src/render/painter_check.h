// Whether this machine can draw. The painter is a module with many libraries and fonts, any of which a host
// may lack. So a band is drawn as soon as a match needs the painter, which also saves the first segment the
// wait for loading it, and again when a match takes another font, and for as long as that fails.
#pragma once

#include <map>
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
  /// That match has overlays in the picture, and has not ended.
  [[nodiscard]] bool needed_by(match_id match) const { return open_matches_.contains(match); }
  /// There has been a trial, and some match still needs the painter.
  [[nodiscard]] bool has_verdict() const { return tried_ && !open_matches_.empty(); }
  [[nodiscard]] bool fails_a_match() const { return has_verdict() && !failure_.empty(); }
  /// For whoever has failed to draw.
  void try_again();

 private:
  [[nodiscard]] std::set<std::string> fonts_needed() const;

  executor run_;
  std::map<match_id, std::string> open_matches_;  // with the font of each one's theme
  std::string failure_;
  bool tried_ = false;
  bool trying_ = false;
  util::timer retry_;
};

}  // namespace touchline::render
