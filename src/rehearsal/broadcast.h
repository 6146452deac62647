// Publishes the scenario's match, and tells the workers what each segment must be.
#pragma once

#include <functional>
#include <string>

#include "client/publisher.h"
#include "rehearsal/feed_log.h"
#include "rehearsal/production.h"

namespace touchline::rehearsal {

class broadcast {
 public:
  /// `on_air` runs when the first segment is confirmed, and `off_air` last, with an error or empty text.
  broadcast(production& show, std::function<void()> on_air, std::function<void(const std::string&)> off_air);

  client::publisher& publisher() { return publisher_; }
  void score_goal() { events_.add_goal(); }

 private:
  client::publisher_observer observer(std::function<void(const std::string&)> off_air);
  void segment_sending(segment_number number, millis own_time_ms, bool backlog);
  void segment_confirmed(segment_number number);
  void events_sending(std::span<const overlay::event> events);

  production& show_;
  std::function<void()> on_air_;
  feed_log log_;
  client::synthetic_video video_;
  client::match_generator events_;
  client::publisher publisher_;
};

}  // namespace touchline::rehearsal
