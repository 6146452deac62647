#include "overlay/match/timed_figures.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "overlay/match/lower_thirds.h"
#include "overlay/match/movement.h"

namespace touchline::overlay {
namespace {

/// How long a banner stays: when no other waits, and when one does.
constexpr millis longest_turn_ms = 12'000;
constexpr millis shortest_turn_ms = 6000;
/// An older event, such as one from a feed's backlog, is no longer news.
constexpr millis max_news_age_ms = 120'000;
/// In case the feed never says that it is over.
constexpr millis longest_var_check_ms = 300'000;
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
         (action.type() != incident::retract || (action.has_cancels() && !action.replaced()));
}

/// A feed corrects a goal by retracting it and sending another. If one segment brings both, the score never
/// falls, so nobody is told that a goal was disallowed.
void mark_replaced_goals(match_state& state, millis time_ms, const match_state& previous,
                         std::uint64_t previous_feed_seq) {
  // In a backlog, a goal that was disallowed comes together with every later one.
  const auto is_new = [&](const incident& each) {
    return each.seq() > previous_feed_seq &&
           (each.ref() <= previous_feed_seq || time_ms - each.time_ms() < max_news_age_ms);
  };
  std::map<side, std::vector<std::uint64_t>> new_goals;
  for (const incident& each : state.incidents()) {
    if (each.type() == incident::goal && !each.retracted() && each.seq() > previous_feed_seq) {
      new_goals[each.team()].push_back(each.seq());
    }
  }
  std::set<std::uint64_t> marked;
  for (const incident& each : previous.incidents()) {
    if (each.replaced()) {
      marked.insert(each.seq());
    }
  }
  for (incident& each : *state.mutable_incidents()) {
    std::vector<std::uint64_t>& goals = new_goals[each.team()];
    const bool pairs = is_new(each) && each.has_cancels() && each.cancels() == incident::goal &&
                       !goals.empty() && goals.back() > each.ref();
    if (pairs) {
      goals.pop_back();
    }
    each.set_replaced(pairs || marked.contains(each.seq()));
  }
}

void queue_banners(match_state& state, millis time_ms, const match_state& previous,
                   std::uint64_t previous_feed_seq) {
  std::vector<incident> queue(previous.banners().begin(), previous.banners().end());
  const std::uint64_t on_screen = queue.empty() ? 0 : queue.front().seq();
  std::set<std::uint64_t> queued;
  std::ranges::transform(queue, std::inserter(queued, queued.end()), &incident::seq);
  for (const amendment& each : state.amendments()) {
    std::erase_if(queue, [&](const incident& old) { return old.seq() == each.of_incident(); });
  }
  // One that is queued is taken as it now stands, since other events can change what it amounts to.
  for (const auto* list : {&state.incidents(), &state.substitutions(), &state.kicks()}) {
    for (const incident& each : *list) {
      if (queued.contains(each.seq())) {
        std::erase_if(queue, [&](const incident& old) { return old.seq() == each.seq(); });
      }
      if (queued.contains(each.seq()) || each.seq() > previous_feed_seq) {
        queue.push_back(each);
      }
    }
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
  const bool new_score = std::ranges::any_of(
      queue, [&](const incident& each) { return changes_score(each) && each.seq() > previous_feed_seq; });
  const auto has_had_turn = [&, waiting = queue.size() > 1](const incident& each) {
    return each.seq() == on_screen &&
           ((new_score && changes_score(each)) || shown_ms >= (waiting ? shortest_turn_ms : longest_turn_ms));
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
  if (!state.var().empty() && time_ms - state.var(0).began_ms() > longest_var_check_ms) {
    state.clear_var();
  }
  mark_replaced_goals(state, time_ms, previous, previous_feed_seq);
  queue_banners(state, time_ms, previous, previous_feed_seq);
  queue_lower_thirds(state, time_ms, time_ms - max_news_age_ms, previous, previous_feed_seq);
  for (incident& each : *state.mutable_incidents()) {
    if (each.replaced()) {
      each.clear_cancels();  // so that it is a plain correction at every edge, even one that knows no
                             // `replaced`
    }
  }
  return state.SerializeAsString();
}

std::string banner_queue(const std::string& figures) {
  match_state whole;
  whole.ParseFromString(figures);
  match_state queue;
  queue.mutable_banners()->Swap(whole.mutable_banners());
  queue.mutable_lower_thirds()->Swap(whole.mutable_lower_thirds());
  queue.mutable_goal_marks()->Swap(whole.mutable_goal_marks());
  queue.set_banner_since_ms(whole.banner_since_ms());
  std::copy_if(whole.incidents().begin(), whole.incidents().end(),
               google::protobuf::RepeatedPtrFieldBackInserter(queue.mutable_incidents()),
               std::mem_fn(&incident::replaced));
  return queue.SerializeAsString();
}

}  // namespace touchline::overlay
