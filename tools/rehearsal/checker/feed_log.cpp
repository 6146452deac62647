#include "rehearsal/checker/feed_log.h"

#include <xxhash.h>

#include <algorithm>

#include "util/json.h"

namespace touchline::rehearsal {

namespace {

wire::frame read_frame(std::uint64_t seq, const util::json& event) {
  wire::frame frame;
  frame.set_seq(seq);
  const auto add = [&](const util::json& thing) {
    wire::position& at = *frame.add_positions();
    at.set_team(thing.value("team", ""));
    at.set_player(thing.value("id", ""));
    at.set_x(thing.at("x").get<double>());
    at.set_y(thing.at("y").get<double>());
  };
  if (event.contains("ball")) {
    add(event["ball"]);
  }
  for (const util::json& player : event.value("players", util::json::array())) {
    add(player);
  }
  return frame;
}

}  // namespace

std::uint64_t digest_of(std::string_view bytes, std::uint64_t salt) {
  return XXH3_64bits(bytes.data(), bytes.size()) + salt * 0x9e3779b97f4a7c15;
}

std::optional<wire::incident> feed_log::event_sending(millis stamp_ms, std::string_view json) {
  latest_stamps_.push_back(latest_stamps_.empty() ? stamp_ms : std::max(stamp_ms, latest_stamps_.back()));
  const util::json event = util::json::parse(json);
  const std::string type = event.value("type", "");
  if (type == "tracking") {
    frames_.push_back(read_frame(latest_stamps_.size(), event));
  }
  if (type != "goal" && type != "card" && type != "retract") {
    return std::nullopt;
  }
  wire::incident listed;
  listed.set_seq(latest_stamps_.size());
  listed.set_json(std::string(json));
  return listed;
}

void feed_log::segment_sending(wire::segment published) {
  published.set_min_feed_seq(std::min(confirmed_, prefix_until(published.own_time_ms())));
  sending_[published.number()] = std::move(published);
}

wire::segment feed_log::segment_confirmed(segment_number number) {
  wire::segment published = std::move(sending_.at(number));
  sending_.erase(number);
  published.set_max_feed_seq(prefix_until(published.own_time_ms()));
  while (frames_.size() > 1 && frames_[1].seq() <= published.min_feed_seq()) {
    frames_.pop_front();
  }
  published.mutable_frames()->Add(
      frames_.begin(), std::ranges::upper_bound(frames_, published.max_feed_seq(), {}, &wire::frame::seq));
  return published;
}

std::uint64_t feed_log::prefix_until(millis own_time_ms) const {
  return static_cast<std::uint64_t>(std::ranges::upper_bound(latest_stamps_, own_time_ms) -
                                    latest_stamps_.begin());
}

}  // namespace touchline::rehearsal
