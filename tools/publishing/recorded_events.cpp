#include "publishing/recorded_events.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>

#include "overlay/input/event_spelling.h"
#include "overlay/input/event_time.h"
#include "util/log.h"

namespace touchline::publishing {
namespace {

constexpr millis longest_match_ms = millis{24} * 3600 * 1000;

void warn_of_unknown_type(const overlay::event& event, std::size_t line, std::set<std::string>& seen) {
  const std::string type = nlohmann::json::parse(event.canonical)["type"];
  if (seen.insert(type).second && !overlay::is_known_type(type)) {
    log::warn("events of this type will change no overlay", {{"type", type}, {"first_line", line}});
  }
}

}  // namespace

recorded_events::recorded_events(std::string_view json_lines) {
  overlay::event_batch batch = overlay::parse_events(json_lines, overlay::numbering::if_absent);
  if (batch.events.empty()) {
    throw std::runtime_error(batch.error.empty() ? "it has no events; write one JSON object a line"
                                                 : batch.error);
  }
  if (!batch.glitches.empty()) {
    log::warn("some tracking frames will not be shown",
              {{"frames", batch.glitches.size()}, {"first", batch.glitches.begin()->second}});
  }
  std::set<std::string> types;
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    warn_of_unknown_type(batch.events[index], batch.lines[index], types);
    const millis stamp = batch.events[index].time_ms;
    if (std::abs(stamp - batch.events.front().time_ms) > longest_match_ms) {
      throw std::runtime_error(fmt::format(
          R"(line {}: "time" {} is over a day from the first event's; use one clock and one unit)",
          batch.lines[index], stamp));
    }
  }
  events_ = std::move(batch.events);
  video_start_ms_ = events_.front().time_ms;
}

void recorded_events::align_with_recording(std::optional<millis> start_ms) {
  const millis first_ms = events_.front().time_ms;
  if (!start_ms && first_ms >= overlay::min_unix_ms) {
    log::warn(
        "the video is taken to start at the first event; if it starts earlier, goals will show before their "
        "picture, so give --video-start");
    return;
  }
  video_start_ms_ = start_ms.value_or(0);
  if (std::abs(first_ms - video_start_ms_) > longest_match_ms) {
    throw std::runtime_error(fmt::format(
        R"(the first event's "time" {} is over a day from the start of the video, {}; give --video-start by )"
        "the events' own clock",
        first_ms, video_start_ms_));
  }
}

void recorded_events::begin(std::uint64_t next_seq, millis start_ms, millis played_ms) {
  if (next_seq > events_.size() + 1) {
    throw std::runtime_error(
        fmt::format("the match holds {} events already, and the file has only {}; name a new match",
                    next_seq - 1, events_.size()));
  }
  next_ = next_seq - 1;
  shift_ms_ = start_ms - played_ms - video_start_ms_;
}

std::vector<overlay::event> recorded_events::until(millis match_ms) {
  std::vector<overlay::event> due;
  for (; next_ < events_.size() && events_[next_].time_ms + shift_ms_ <= match_ms; ++next_) {
    const overlay::event& original = events_[next_];
    nlohmann::json moved = nlohmann::json::parse(original.canonical);
    moved["time"] = original.time_ms + shift_ms_;
    due.push_back({original.seq, original.time_ms + shift_ms_, moved.dump()});
  }
  return due;
}

millis recorded_events::length_ms() const {
  return std::ranges::max(events_, {}, &overlay::event::time_ms).time_ms - video_start_ms_;
}

}  // namespace touchline::publishing
