// The control loop's view of the viewer loops, for the status and for operators. It asks them, and adds up
// their answers.
#pragma once

#include <functional>
#include <vector>

#include "edge/monitoring/loop_figures.h"
#include "http/response_handle.h"
#include "util/mailbox.h"

namespace touchline::edge {

class viewer_loop;

class loop_monitor {
 public:
  loop_monitor(util::scheduler& clock, util::mailbox& inbox) : self_(clock, inbox, *this) {}

  void add(util::address<viewer_loop> loop);

  /// Asks each loop for its figures, and calls back once all have answered. If one has yet to answer the last
  /// call, this calls back at once instead, and the last call never does.
  void refresh(const std::function<void()>& done);
  /// As the loops last gave them.
  [[nodiscard]] const admin::edge_figures& figures() const { return sum_; }
  /// A loop has not answered from one refresh() to the next, so its part of the figures is old.
  [[nodiscard]] bool has_stuck_loop() const { return stuck_; }

  /// Answers with what any loop knows of those sessions' playback.
  void serve_playback(const std::vector<std::string>& sessions, const http::response_handle& reply);

 private:
  struct playback_request;

  void take(std::size_t index, loop_figures figures);

  std::vector<util::address<viewer_loop>> loops_;
  std::vector<loop_figures> latest_;
  std::vector<bool> awaited_;
  admin::edge_figures sum_;
  std::function<void()> on_refreshed_;
  bool stuck_ = false;
  util::addressee<loop_monitor> self_;
};

}  // namespace touchline::edge
