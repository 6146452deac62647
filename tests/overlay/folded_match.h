// A match that a test writes event by event, and the descriptors that it gives.
#pragma once

#include <fmt/format.h>

#include "overlay/descriptors.h"
#include "overlay/input/catalogue.h"
#include "overlay/layers.h"
#include "overlay/match/match_tracker.h"
#include "overlay/match/timed_figures.h"
#include "util/json.h"

namespace touchline::overlay {

struct folded_match {
  match_tracker folded;

  /// `members` is all but the seq and the time. Returns the seq.
  std::uint64_t add(millis time_ms, std::string_view members) {
    const std::uint64_t seq = folded.feed_seq() + 1;
    folded.apply(parse_event(fmt::format(R"({{"seq":{},"time":{},{}}})", seq, time_ms, members)).value());
    return seq;
  }

  [[nodiscard]] model::seal seal(std::uint64_t previous_feed_seq = 0) const {
    model::seal previous;
    previous.set_feed_seq(previous_feed_seq);
    return seal_at(1799100002000, previous);
  }

  [[nodiscard]] model::seal seal_at(millis time_ms, const model::seal& previous) const {
    model::seal sealed;
    sealed.set_number(17);
    sealed.set_time_ms(time_ms);
    sealed.set_feed_seq(folded.feed_seq());
    sealed.set_figures(
        timed_figures(folded.figures(previous.feed_seq()), time_ms, previous.figures(), previous.feed_seq()));
    sealed.set_duration_ms(2000);
    sealed.set_timescale(12800);
    sealed.set_media_time(17 * 25600);
    return sealed;
  }

  [[nodiscard]] std::string layer(std::string_view stats) const {
    match_state state;
    state.ParseFromString(folded.figures(0));
    return layer_json(state, {}, stats);
  }
};

inline model::match_info match_with(std::string_view catalogue) {
  model::match_info match;
  match.set_name("final");
  *match.mutable_choices() = parse_catalogue(catalogue).choices;
  return match;
}

}  // namespace touchline::overlay
