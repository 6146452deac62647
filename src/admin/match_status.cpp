#include "admin/match_status.h"

#include <fmt/format.h>

#include <algorithm>

#include "ads/pod.h"
#include "model/timeline.h"
#include "model/tracks.h"
#include "overlay/input/event_register.h"
#include "overlay/match/match_clock.h"

namespace touchline::admin {
namespace {

/// A stock player holds three segments, so by now its picture has stopped.
constexpr millis stalled_after_segments = 5;
/// Twice what own times may be out by.
constexpr millis max_lag_ms = 1000;
// Tracking comes ten times a second and goals twice an hour, so each feed is judged by its own pace.
constexpr std::uint64_t batches_to_know_pace = 10;
constexpr millis silent_after_gaps = 30;
constexpr millis min_silence_ms = 20'000;

/// Nothing until its pace is known.
std::optional<millis> allowed_silence_ms(const event_feed& feed) {
  if (feed.batches < batches_to_know_pace) {
    return std::nullopt;
  }
  return std::max(min_silence_ms, silent_after_gaps * (feed.last_heard_ms - feed.first_heard_ms) /
                                      static_cast<millis>(feed.batches));
}

/// It began as the other stopped, or later, and reports on all that the other did. Its pace is such that its
/// own loss would be noticed about as soon, so a desk that sends goals by hand replaces no supplier.
bool has_replaced(const event_feed& next, const event_feed& old) {
  const std::optional<millis> next_ms = allowed_silence_ms(next);
  const std::optional<millis> old_ms = allowed_silence_ms(old);
  const std::uint32_t owed = old.subjects != 0 ? old.subjects : std::uint32_t{overlay::on_play};
  return next_ms && old_ms && *next_ms <= 2 * *old_ms && next.first_heard_ms > old.last_heard_ms - *old_ms &&
         (owed & ~next.subjects) == 0;
}

/// Those that the live encoder does not make, and for which no other track can stand in.
std::vector<std::string> empty_tracks(const model::seal& sealed) {
  std::vector<std::string> names;
  for (int id = 0; id < sealed.tracks_size(); ++id) {
    if (sealed.tracks(id).absent() && model::is_gap(sealed, static_cast<track_id>(id))) {
      names.push_back(fmt::format("track {} ({})", id, sealed.tracks(id).codecs()));
    }
  }
  return names;
}

}  // namespace

std::vector<std::string> missing_features(const model::catalogue& choices, const model::seal& newest) {
  std::vector<std::string> missing;
  for (track_id id = 0; model::has_track(newest, id); ++id) {
    const model::track& track = newest.tracks().empty() ? newest.sole_track() : newest.tracks(id);
    const auto add = [&](std::string_view feature, const std::string& cause) {
      std::string text =
          fmt::format("track {}{} has no {}, since {}", id,
                      track.codecs().empty() ? "" : " (" + track.codecs() + ")", feature, cause);
      if (!cause.empty() && !track.absent() && std::ranges::count(missing, text) == 0) {
        missing.push_back(std::move(text));
      }
    };
    add("bands or marks", track.without_bands());
    for (const model::creative& each : choices.advertising().creatives()) {
      add("ads", ads::is_withdrawn(each) ? "" : ads::cause_to_go_without(each, newest, id));
    }
  }
  return missing;
}

void audience_summary::add(const match_audience& at_edge, millis window_ms) {
  viewers += at_edge.viewers();
  segments += at_edge.segments();
  plain += at_edge.plain();
  slow += at_edge.slow();
  stalls_per_s +=
      window_ms == 0 ? 0 : static_cast<double>(at_edge.stalls()) * 1000 / static_cast<double>(window_ms);
}

match_state match_figures::state(millis now_ms) const {
  if (ended) {
    return match_state::ended;
  }
  if (!newest) {
    return match_state::waiting;
  }
  const millis period_ms = std::max<millis>(newest->duration_ms(), segment_period_ms);
  if (now_ms - newest->sealed_ms() > stalled_after_segments * period_ms) {
    return match_state::stalled;
  }
  return lag_ms > max_lag_ms ? match_state::lagging : match_state::live;
}

std::vector<event_feed> match_figures::silent_feeds(millis now_ms) const {
  const auto is_overdue = [now_ms](const event_feed& feed, millis since_ms) {
    const std::optional<millis> allowed_ms = allowed_silence_ms(feed);
    return allowed_ms && now_ms - std::max(feed.last_heard_ms, since_ms) > *allowed_ms;
  };
  const auto is_replaced = [&](const event_feed& feed) {
    return std::ranges::any_of(event_feeds, [&](const event_feed& other) {
      return !is_overdue(other, 0) && has_replaced(other, feed);
    });
  };
  std::vector<event_feed> silent = event_feeds;
  std::erase_if(silent, [&](const event_feed& feed) {
    return ended || !newest || !is_overdue(feed, 0) || is_replaced(feed);
  });
  if (overlay::match_state shown; !silent.empty() && shown.ParseFromString(newest->figures())) {
    std::erase_if(silent, [&](const event_feed& feed) {
      return !overlay::in_play(shown) || !is_overdue(feed, shown.period().began_ms());
    });
  }
  return silent;
}

util::json match_figures::to_json(millis now_ms) const {
  util::json shown{{"name", name},
                   {"segments", segments},
                   {"ended", ended},
                   {"state", match_state_names.at(static_cast<std::size_t>(state(now_ms)))}};
  if (!ended || audience.viewers > 0) {
    shown.update({{"viewers", audience.viewers},
                  {"plain_share", audience.share_of(audience.plain)},
                  {"slow_share", audience.share_of(audience.slow)},
                  {"stalls_per_s", audience.stalls_per_s}});
  }
  if (newest && !ended) {
    shown["newest_age_ms"] = std::max<millis>(now_ms - newest->sealed_ms(), 0);
    shown["discontinuities"] = model::discontinuities(*newest);
    if (const std::vector<std::string> empty = empty_tracks(*newest); !empty.empty()) {
      shown["empty_tracks"] = empty;
    }
  }
  if (lag_ms && !ended) {
    shown["lag_ms"] = *lag_ms;
  }
  if (!event_feeds.empty() && !ended) {
    shown["events_age_ms"] = std::max<millis>(
        now_ms - std::ranges::max(event_feeds, {}, &event_feed::last_heard_ms).last_heard_ms, 0);
  }
  if (const std::size_t silent = silent_feeds(now_ms).size(); silent > 0) {
    shown["silent_suppliers"] = silent;
  }
  if (!goes_without.empty() && !ended) {
    shown["goes_without"] = goes_without;
  }
  if (!left_out.empty()) {
    shown["left_out"] = left_out;
  }
  return shown;
}

}  // namespace touchline::admin
