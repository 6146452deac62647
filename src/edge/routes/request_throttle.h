// Keeps sessions that fetch playlists or old segments, or post receipts, in a loop from taking the event loop
// from everyone else.
//
// Their requests are read ahead of the writes, and of new connections. So a session that asks far more often
// than a player needs to is answered only in time that nothing else wants. It is never refused, and an edge
// that has time answers it at once.
//
// Time spent waiting for the edge earns a session nothing. Otherwise a crowd of them would slow the loop
// until each was within its allowance.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "edge/delivery/segment_handler.h"
#include "edge/routes/kept_request.h"

namespace touchline::edge {

class request_throttle {
 public:
  using handler = std::function<void(const session_request&)>;

  request_throttle(const edge_context& edge, segment_handler& segments);

  /// These hand the request to its handler, now or later. The first is for anything but a segment.
  void reload(const session_request& request, handler answer);
  void segment(const session_request& request, std::uint64_t number);

 private:
  struct deferred {
    deferred(const session_request& kept, handler next) : request(kept), answer(std::move(next)) {}

    kept_request request;
    handler answer;
  };

  struct allowance {
    double used = 0;
    millis answered_ms = 0;

    [[nodiscard]] double used_at(millis asked_ms) const;
  };

  void defer(const session_request& request, handler answer);
  void answer_some();

  edge_context edge_;
  segment_handler& segments_;
  /// Not in the viewers' slots, as a playlist needs none. A full one is forgotten.
  absl::flat_hash_map<session_id, allowance> reloads_;
  std::deque<deferred> waiting_;
  util::timer turn_;
  util::timer sweep_;
};

}  // namespace touchline::edge
