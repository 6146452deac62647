// The step `admit` of a segment request: whether this machine serves the viewer, redirects it, or tells it to
// stay where it is.
//
// Slow must not look dead. A player that is tired of waiting asks a fallback with `hedge=1` and keeps its
// first request open. While the fallback still gets keepalives from that machine it answers "stay", which
// costs no slot, lease or composite. The exception is a machine that says it is slow, when this one is on
// time. `hedge=2` means that the player cannot reach that machine. It is served, unless this machine has more
// viewers than fit already: nobody moves to a machine that is no better. In a panic, silence is not believed,
// and every `hedge=1` is told to stay.
#pragma once

#include "edge/delivery/seating.h"
#include "edge/delivery/segment_query.h"

namespace touchline::edge {

class segment_admission {
 public:
  segment_admission(const edge_context& edge, const load_controller& load, const seating& seats);

  /// True if the request is a hedge that is not to be served yet. It is then answered "stay" at that
  /// machine's next keepalive, or handed to `retry` if none comes.
  bool hold_hedge(const session_request& request, std::function<void(const session_request&)> retry);
  /// The viewer's slot, which is made if need be. Null if the viewer has been redirected or refused.
  viewer_slot* admit(const session_request& request, segment_number number, const segment_query& query);

  /// A move costs a connection, so it waits for the next request if this one can still be on time here.
  [[nodiscard]] bool move_can_wait(const viewer_slot& viewer, const feed::match& match,
                                   segment_number number) const;
  /// Answers 307, and frees the viewer's slot if it has one.
  void redirect(const http::response_handle& reply, const session_claims& session, node_id to, track_id track,
                segment_number number, std::string_view query);

 private:
  /// Where the player says that it was waiting, or else the session's first machine.
  [[nodiscard]] node_id previous_machine(const session_request& request) const;
  /// Nothing shows that the machine is alive.
  [[nodiscard]] bool takes_over_from(node_id machine) const;
  void tell_to_stay(const http::response_handle& reply, bool no_better);

  edge_context edge_;
  const load_controller& load_;
  const seating& seats_;
  util::condition_waiters hedges_;
  prometheus::Counter& stayed_;
  prometheus::Counter& taken_over_;
  prometheus::Counter& placed_elsewhere_;
};

/// Segment requests that were redirected or refused for another machine to take.
prometheus::Counter& redirect_counter(const char* why);

}  // namespace touchline::edge
