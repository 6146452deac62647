// How a match's video is coming in, for the status and the alerts.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/status.pb.h"
#include "model/match.pb.h"
#include "model/types.h"
#include "util/json.h"

namespace touchline::admin {

enum class match_state : std::uint8_t { waiting, live, lagging, stalled, ended };
constexpr std::array<std::string_view, 5> match_state_names{"waiting", "live", "lagging", "stalled", "ended"};

struct event_feed {
  std::string source;  // empty for the one that numbers its own events
  std::uint64_t batches = 0;
  millis first_heard_ms = 0;
  millis last_heard_ms = 0;
  std::uint32_t subjects = 0;  // as in overlay/input/event_register.h
};

/// A match's viewers at all edges, and how their last few seconds have gone.
struct audience_summary {
  std::uint64_t viewers = 0;
  std::uint64_t segments = 0;
  std::uint64_t plain = 0;
  std::uint64_t slow = 0;
  double stalls_per_s = 0;

  void add(const match_audience& at_edge, millis window_ms);
  [[nodiscard]] double share_of(std::uint64_t count) const {
    return segments == 0 ? 0 : static_cast<double>(count) / static_cast<double>(segments);
  }
};

/// A sentence for each feature of the match that one of its tracks goes without.
std::vector<std::string> missing_features(const model::catalogue& choices, const model::seal& newest);

struct match_figures {
  match_id id = 0;
  std::string name;
  std::uint32_t segments = 0;
  bool ended = false;
  std::shared_ptr<const model::seal> newest;  // null before the first
  /// How much later than at its best the encoder's segments now arrive. Empty if they bring their own times.
  std::optional<millis> lag_ms;
  std::vector<std::string> left_out;      // what its encoders have had and viewers do not get
  std::vector<std::string> goes_without;  // from missing_features()
  /// The time of its impression totals. Empty if this origin cannot give them.
  std::optional<millis> totals_as_of_ms;
  bool totals_final = false;
  bool counts_deliveries = false;
  std::uint32_t twin_takeovers = 0;
  std::vector<event_feed> event_feeds;
  audience_summary audience;

  /// `now_ms` is cluster time.
  [[nodiscard]] match_state state(millis now_ms) const;
  /// Those that have sent nothing for far longer than they usually do, though play goes on.
  [[nodiscard]] std::vector<event_feed> silent_feeds(millis now_ms) const;
  [[nodiscard]] util::json to_json(millis now_ms) const;
};

}  // namespace touchline::admin
