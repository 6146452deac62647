#include "overlay/match/timed_figures.h"

#include <algorithm>
#include <set>
#include <vector>

#include "overlay/match/movement.h"

namespace touchline::overlay {
namespace {

/// How long a banner stays: when no other waits, and when one does.
constexpr millis longest_turn_ms = 12'000;
constexpr millis shortest_turn_ms = 6000;
/// An older event, such as one from a feed's backlog, is no longer news.
constexpr millis max_news_age_ms = 120'000;
constexpr std::size_t max_banners = 12;

bool changes_score(const incident& action) {
  return action.type() == incident::goal || action.type() == incident::shootout_kick ||
         (action.has_cancels() &&
          (action.cancels() == incident::goal || action.cancels() == incident::shootout_kick));
}

/// One of an earlier period must be fresh, or have been waiting when that period ended.
bool is_news(const match_state& state, const incident& action, millis time_ms, bool was_queued) {
  const millis period_ms = state.period().began_ms();
  const bool outlived_period = action.time_ms() < period_ms &&
                               time_ms - (was_queued ? period_ms : action.time_ms()) >= longest_turn_ms;
  return time_ms - action.time_ms() < max_news_age_ms && !outlived_period &&
         (action.type() != incident::retract || action.has_cancels());
}

void queue_banners(match_state& state, millis time_ms, const match_state& previous,
                   std::uint64_t previous_feed_seq) {
  std::vector<incident> queue(previous.banners().begin(), previous.banners().end());
  const std::uint64_t on_screen = queue.empty() ? 0 : queue.front().seq();
  for (const auto* list : {&state.incidents(), &state.substitutions(), &state.kicks()}) {
    std::copy_if(list->begin(), list->end(), std::back_inserter(queue),
                 [&](const incident& each) { return each.seq() > previous_feed_seq; });
  }
  std::set<std::uint64_t> retracted;
  for (const incident& each : state.incidents()) {
    if (each.has_cancels()) {
      retracted.insert(each.ref());
    }
  }
  std::erase_if(queue, [&](const incident& each) {
    return retracted.contains(each.seq()) || !is_news(state, each, time_ms, each.seq() <= previous_feed_seq);
  });
  std::ranges::sort(queue, {},
                    [](const incident& each) { return std::pair(!changes_score(each), each.seq()); });

  const millis shown_ms = time_ms - previous.banner_since_ms();
  const auto has_had_turn = [&, waiting = queue.size() > 1,
                             next_score = queue.size() > 1 && changes_score(queue[1])](const incident& each) {
    return each.seq() == on_screen &&
           (next_score || shown_ms >= (waiting ? shortest_turn_ms : longest_turn_ms));
  };
  std::erase_if(queue, has_had_turn);
  queue.resize(std::min(queue.size(), max_banners));
  if (!queue.empty()) {
    state.set_banner_since_ms(queue.front().seq() == on_screen ? previous.banner_since_ms() : time_ms);
    state.mutable_banners()->Add(queue.begin(), queue.end());
  }
}

}  // namespace

std::string timed_figures(const std::string& figures, millis time_ms, const std::string& previous_figures,
                          std::uint64_t previous_feed_seq) {
  match_state state;
  match_state previous;
  state.ParseFromString(figures);
  previous.ParseFromString(previous_figures);
  if (!state.has_frame_ms()) {
    state.set_tracking(none);
  } else if (time_ms - state.frame_ms() > max_gap_ms) {
    state.set_tracking(stopped);
  }
  queue_banners(state, time_ms, previous, previous_feed_seq);
  return state.SerializeAsString();
}

std::string banner_queue(const std::string& figures) {
  match_state whole;
  whole.ParseFromString(figures);
  match_state queue;
  queue.mutable_banners()->Swap(whole.mutable_banners());
  queue.set_banner_since_ms(whole.banner_since_ms());
  return queue.SerializeAsString();
}

}  // namespace touchline::overlay
