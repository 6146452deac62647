// GET {n}.m4s: parks each request with all that can be done ahead, and answers the moment its composite is
// ready.
//
// A segment is written only under a lease checked at that instant, for the combination that the lease names.
#pragma once

#include "edge/delivery_queue.h"
#include "edge/held_requests.h"
#include "edge/response_builder.h"
#include "model/types.h"
#include "render/render_cache.h"

namespace touchline::edge {

class segment_handler final : render::delivery_sink {
 public:
  segment_handler(const edge_context& edge, const render::render_context& around, delivery_stats& meter,
                  http::http_server& server);

  void get(const session_request& asked, std::uint64_t number);
  void match_changed(const feed::match& match);
  /// Redirects the held request of a viewer who is being moved, instead of waiting for its next one.
  void hurry_move(viewer_slot& viewer);
  [[nodiscard]] const render::render_cache& assembler() const { return assembler_; }

 private:
  using name = held_requests::name;

  [[nodiscard]] bool waiting(name request) const override { return held_.live(request); }
  void deliver(render::delivery ready) override { burst_.add(std::move(ready)); }

  viewer_slot* admit(const session_request& asked, bool at_live_edge, segment_number number);
  void acknowledge(const session_request& asked, const viewer_slot* viewer);
  void ask(name request);
  void renew_lease(name request);
  void without_lease(name request);
  void write(name request, const render::delivery& ready);
  void expire(name request);
  void turn_away_the_waiting();
  /// Since its segment reached the site.
  [[nodiscard]] millis age_ms(const held_request& held) const;
  void finish(name request);

  edge_context edge_;
  delivery_stats& meter_;
  render::render_cache assembler_;
  held_requests held_;
  response_builder writer_;
  delivery_queue burst_;
  util::timer feed_check_;
  millis checked_ms_ = 0;
  /// Just after a freeze the held requests are late already, and their segments' ages are not to be trusted.
  millis waking_until_ms_ = 0;
  bool feed_was_lost_ = false;
  millis started_ms_;
};

}  // namespace touchline::edge
