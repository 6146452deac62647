#include "rehearsal/feed_log.h"

#include <xxhash.h>

#include <algorithm>

#include "base/json.h"

namespace touchline::rehearsal {

std::uint64_t digest_of(std::string_view bytes, std::uint64_t salt) {
  return XXH3_64bits(bytes.data(), bytes.size()) + salt * 0x9e3779b97f4a7c15;
}

std::optional<wire::incident> feed_log::event_sending(millis stamp_ms, std::string_view json) {
  latest_stamps_.push_back(latest_stamps_.empty() ? stamp_ms : std::max(stamp_ms, latest_stamps_.back()));
  const std::string type = base::json::parse(json).value("type", "");
  if (type != "goal" && type != "card" && type != "retract") {
    return std::nullopt;
  }
  wire::incident listed;
  listed.set_seq(latest_stamps_.size());
  listed.set_json(std::string(json));
  return listed;
}

void feed_log::segment_sending(wire::segment published) {
  published.set_least_feed_seq(std::min(confirmed_, prefix_until(published.own_time_ms())));
  sending_[published.number()] = std::move(published);
}

wire::segment feed_log::segment_confirmed(segment_number number) {
  wire::segment published = std::move(sending_.at(number));
  sending_.erase(number);
  published.set_most_feed_seq(prefix_until(published.own_time_ms()));
  return published;
}

std::uint64_t feed_log::prefix_until(millis own_time_ms) const {
  return static_cast<std::uint64_t>(std::ranges::upper_bound(latest_stamps_, own_time_ms) - latest_stamps_.begin());
}

}  // namespace touchline::rehearsal
