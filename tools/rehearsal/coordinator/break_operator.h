// Does an operator's part in ad breaks: it uploads the creatives, starts each break, and tells the workers
// which segments that has.
#pragma once

#include <deque>

#include "rehearsal/checker/marked_ads.h"
#include "rehearsal/coordinator/coordinator_context.h"

namespace touchline::rehearsal {

class break_operator {
 public:
  /// Encodes the creatives, if the scenario has a break.
  explicit break_operator(coordinator_context& context);

  /// Once the match has video.
  void upload_next();
  /// It waits until the edges have had time to fetch the creatives.
  void start(const happening& pause);
  void end() { due_.clear(); }

 private:
  void start_next();

  coordinator_context& context_;
  std::vector<marked_ad> ads_;
  std::size_t uploaded_ = 0;
  bool ready_ = false;  // and no break is being asked for
  std::deque<happening> due_;
};

}  // namespace touchline::rehearsal
