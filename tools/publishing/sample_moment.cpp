#include "publishing/sample_moment.h"

#include <algorithm>

#include "overlay/input/looks.h"
#include "overlay/layers.h"
#include "overlay/match/match_tracker.h"
#include "overlay/match/timed_figures.h"
#include "publishing/match_generator.h"

namespace touchline::publishing {
namespace {

using util::json;

constexpr millis now_ms = 1'800'000'000'000;
constexpr millis tracked_ms = 60'000;
constexpr millis played_ms = 2'745'000;

const json& events_by_moment() {
  static const json all = json::parse(R"({
    "play": [],
    "goal": [{"type": "goal", "team": "home", "own_goal": false}],
    "card": [{"type": "card", "team": "home", "colour": "yellow"}],
    "substitution": [{"type": "substitution", "team": "home"}],
    "var": [{"type": "var"}],
    "added_time": [{"type": "added_time", "minutes": 4}],
    "half_time": [{"type": "period", "period": "half_time"}],
    "shootout": [{"type": "period", "period": "shootout"},
                 {"type": "shootout_kick", "team": "home", "scored": true, "time": 1},
                 {"type": "shootout_kick", "team": "away", "scored": false, "time": 1}]})");
  return all;
}

std::vector<std::string> longest_named(const model::catalogue& choices) {
  model::looks looks = overlay::looks_of(choices);
  std::stable_sort(looks.mutable_players()->pointer_begin(), looks.mutable_players()->pointer_end(),
                   [](const auto* a, const auto* b) { return a->name().size() > b->name().size(); });
  std::vector<std::string> ids;
  std::ranges::transform(looks.players(), std::back_inserter(ids), &model::player::id);
  ids.insert(ids.end(), {"9", "14"});
  return ids;
}

json sample_figures(const model::catalogue& choices) {
  json figures = json::object();
  for (const std::string& stats : choices.stats()) {
    if (overlay::is_figure_layer(stats)) {
      figures[stats.substr(stats.find(':') + 1)] =
          stats == "figure:xg" ? json{{"home", 1.42}, {"away", 0.67}} : json{{"home", 9}, {"away", 5}};
    }
  }
  return {{"type", "figures"}, {"figures", std::move(figures)}};
}

}  // namespace

std::vector<std::string> sample_moments() {
  std::vector<std::string> names;
  for (const auto& [name, events] : events_by_moment().items()) {
    names.push_back(name);
  }
  return names;
}

model::seal sample_seal(const model::catalogue& choices, const std::string& moment) {
  overlay::match_tracker tracker;
  const auto apply = [&tracker](millis time_ms, std::string event) {
    tracker.apply({tracker.feed_seq() + 1, time_ms, std::move(event)});
  };
  apply(now_ms - played_ms, R"({"type": "period", "period": "first_half"})");
  match_generator generator({.incidents_per_minute = 0});
  generator.begin(1, now_ms - tracked_ms, 0);
  for (const overlay::event& each : generator.until(now_ms)) {
    if (json::parse(each.canonical).at("type") == "tracking") {
      apply(each.time_ms, each.canonical);
    }
  }
  apply(now_ms, util::dump(sample_figures(choices)));
  const std::vector<std::string> players = longest_named(choices);
  for (json event : events_by_moment().at(moment)) {
    event.update({{"player", players[0]}, {"on", players[0]}, {"off", players[1]}});
    apply(event.value("time", now_ms), util::dump(event));
  }
  model::seal sealed;
  sealed.set_time_ms(now_ms);
  sealed.set_figures(overlay::timed_figures(tracker.figures(0), now_ms, "", 0));
  *sealed.mutable_sponsors() = choices.sponsor_records();
  *sealed.mutable_looks() = overlay::looks_of(choices);
  return sealed;
}

}  // namespace touchline::publishing
