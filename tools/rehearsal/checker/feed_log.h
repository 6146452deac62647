// What the publisher sent and when, turned into what each segment may show. The origin fixes a segment's
// prefix at some moment during its PUT, so the publisher can only bound it: at least what had been confirmed
// when the PUT began, and at most what had been sent when it was answered.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "model/types.h"
#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {

/// How workers know a base segment, or an overlay, without holding it.
std::uint64_t digest_of(std::string_view bytes, std::uint64_t salt = 0);

class feed_log {
 public:
  /// In feed order. Gives the event back if segments list it.
  std::optional<wire::incident> event_sending(millis stamp_ms, std::string_view json);
  void events_confirmed(std::uint64_t through) { confirmed_ = std::max(confirmed_, through); }

  /// `published` has all but the bounds.
  void segment_sending(wire::segment published);
  /// What segment_sending was given, until the segment is confirmed.
  wire::segment& sending(segment_number number) { return sending_.at(number); }
  wire::segment segment_confirmed(segment_number number);

 private:
  [[nodiscard]] std::uint64_t prefix_until(millis own_time_ms) const;

  std::vector<millis> latest_stamps_;  // the latest among the first 1, 2, 3... events
  std::deque<wire::frame> frames_;     // from the newest that an earlier segment showed
  std::uint64_t confirmed_ = 0;
  std::map<segment_number, wire::segment> sending_;
};

}  // namespace touchline::rehearsal
