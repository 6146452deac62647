#include "publishing/statsbomb.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <stdexcept>

#include "overlay/input/labels.h"

namespace touchline::publishing {
namespace {

using util::json;

constexpr std::array period_names{"first_half", "second_half", "extra_first", "extra_second", "shootout"};
constexpr std::array<millis, period_names.size()> minutes_before_period{0, 15, 5, 2, 5};
constexpr std::size_t shootout = 5;

struct timed_event {
  std::size_t period = 0;
  millis offset_ms = 0;
  const json* event = nullptr;
};

std::string text_at(const json& event, const char* path) {
  const json::json_pointer pointer(path);
  return event.contains(pointer) ? event.at(pointer).get<std::string>() : "";
}

timed_event timed(const json& event) {
  const std::size_t period =
      event.at("period").is_number_unsigned() ? event.at("period").get<std::size_t>() : 0;
  absl::Time time;
  if (period < 1 || period > period_names.size() ||
      !absl::ParseTime("%H:%M:%E*S", event.at("timestamp").get<std::string>(), &time, nullptr)) {
    throw std::runtime_error(
        fmt::format("the event {} needs a period from 1 to 5, and a timestamp such as 00:12:34.567",
                    overlay::excerpt(event.at("id"))));
  }
  // A shot is stamped as it is struck, and its outcome must not show before the ball arrives.
  const double flight_s = event.contains("shot") ? std::clamp(event.value("duration", 0.0), 0.0, 10.0) : 0;
  return {period, absl::ToUnixMillis(time + absl::Seconds(flight_s)), &event};
}

json list_in(std::string_view text, const char* what) {
  json list = util::parse_json(text).value_or(nullptr);
  if (!list.is_array() || list.empty()) {
    throw std::runtime_error(
        fmt::format("the {0} must be a JSON list, as in StatsBomb's folder data/{0}", what));
  }
  return list;
}

/// An id of digits alone would be taken for a shirt number. Data tools may save 3445 as 3445.0.
std::string id_of_player(const json& number) {
  return fmt::format("sb{}", number.get<double>());
}

class converter {
 public:
  converter(const json& events, const statsbomb_options& options) : options_(options) {
    std::set<std::string> teams;
    for (const json& event : events) {
      teams.insert(event.at("team").at("name").get<std::string>());
    }
    home_ = options.home.empty() ? text_at(events.front(), "/team/name") : options.home;
    if (teams.size() != 2 || !teams.contains(home_)) {
      throw std::runtime_error(fmt::format("the events must be of two teams, one of them {}, but are of {}",
                                           home_, fmt::join(teams, " and ")));
    }
    teams.erase(home_);
    match_.teams = {{"home", {{"name", home_}}}, {"away", {{"name", *teams.begin()}}}};
    match_.players = json::object();
  }

  void add(const timed_event& next) {
    if (next.period != period_) {
      begin_period(next.period);
    }
    const json& event = *next.event;
    now_ms_ = began_ms_ + next.offset_ms;
    const std::string type = event.at("type").at("name");
    if (type == "Half End") {
      end_period();
    } else if (type == "Shot") {
      add_shot(event);
    } else if (type == "Own Goal Against") {  // the other team has an "Own Goal For" too
      add_goal(event, is_home(event) ? "away" : "home", true);
    } else if (type == "Substitution") {
      emit(event.at("id"), "substitution",
           {{"team", side_of(event)},
            {"off", player_id(event.at("player"))},
            {"on", player_id(event.at("substitution").at("replacement"))}});
    } else if (type == "Foul Committed") {
      count(event, {{"fouls", 1}});
    } else if (text_at(event, "/pass/type/name") == "Corner") {
      count(event, {{"corners", 1}});
    }
    for (const char* path : {"/foul_committed/card/name", "/bad_behaviour/card/name"}) {
      if (const std::string card = text_at(event, path); !card.empty()) {
        emit(event.at("id"), "card", with_player(event, {{"team", side_of(event)}, {"colour", card}}));
      }
    }
  }

  statsbomb_match finish() && {
    if (ended_ && period_ != 1 && period_ != 3) {
      emit("full_time", "period", {{"period", "full_time"}});
    }
    return std::move(match_);
  }

 private:
  [[nodiscard]] bool is_home(const json& event) const { return event.at("team").at("name") == home_; }
  [[nodiscard]] const char* side_of(const json& event) const { return is_home(event) ? "home" : "away"; }

  std::string player_id(const json& player) {
    std::string id = id_of_player(player.at("id"));
    match_.players[id] = player.at("name");
    return id;
  }

  json with_player(const json& event, json members) {
    if (event.contains("player")) {
      members["player"] = player_id(event.at("player"));
    }
    return members;
  }

  void emit(const std::string& id, const char* type, const json& members) {
    json event{{"source", "statsbomb"}, {"id", id}, {"time", now_ms_}, {"type", type}};
    event.update(members);
    match_.events.push_back(std::move(event));
  }

  void begin_period(std::size_t period) {
    const bool is_first = std::exchange(period_, period) == 0;
    began_ms_ = period <= options_.period_starts_ms.size()
                    ? options_.period_starts_ms[period - 1]
                    : now_ms_ + (60'000 * minutes_before_period.at(period - 1));
    if (began_ms_ < std::exchange(now_ms_, began_ms_)) {
      throw std::runtime_error(
          fmt::format("period {} would begin before the last one ended; check its time", period));
    }
    ended_ = false;
    emit(period_names.at(period - 1), "period", {{"period", period_names.at(period - 1)}});
    if (is_first) {
      emit_figures("kick_off");
    }
  }

  /// Each team has an event for it.
  void end_period() {
    if (!std::exchange(ended_, true) && (period_ == 1 || period_ == 3)) {
      emit(fmt::format("half_time_{}", period_), "period", {{"period", "half_time"}});
    }
  }

  void add_goal(const json& event, const char* side, bool own_goal) {
    emit(event.at("id"), "goal", with_player(event, {{"team", side}, {"own_goal", own_goal}}));
  }

  void add_shot(const json& event) {
    static const std::set<std::string> on_target{"Goal", "Saved", "Saved to Post", "Saved To Post"};
    const std::string outcome = event.at("shot").at("outcome").at("name");
    if (period_ == shootout) {
      emit(event.at("id"), "shootout_kick",
           with_player(event, {{"team", side_of(event)}, {"scored", outcome == "Goal"}}));
      return;
    }
    if (outcome == "Goal") {
      add_goal(event, side_of(event), false);
    }
    count(event, {{"shots", 1},
                  {"shots_on_target", on_target.contains(outcome) ? 1 : 0},
                  {"xg", event.at("shot").value("statsbomb_xg", 0.0)}});
  }

  void count(const json& event, const std::map<std::string, double>& amounts) {
    for (const auto& [name, amount] : amounts) {
      totals_.at(name).at(is_home(event) ? 0 : 1) += amount;
    }
    emit_figures(event.at("id"));
  }

  void emit_figures(const std::string& cause) {
    json figures;
    for (const auto& [name, total] : totals_) {
      figures[name] = {{"home", std::round(total[0] * 100) / 100},
                       {"away", std::round(total[1] * 100) / 100}};
    }
    emit(cause + "/figures", "figures", {{"figures", std::move(figures)}});
  }

  const statsbomb_options& options_;
  std::string home_;
  statsbomb_match match_;
  std::size_t period_ = 0;
  bool ended_ = false;  // that period has
  millis began_ms_ = 0;
  millis now_ms_ = 0;
  std::map<std::string, std::array<double, 2>> totals_{
      {"shots", {}}, {"shots_on_target", {}}, {"xg", {}}, {"corners", {}}, {"fouls", {}}};
};

/// A player's full name can be five words long, and the nickname is what the public knows.
void add_lineups(const json& lineups, json& players) {
  for (const json& team : lineups) {
    for (const json& player : team.at("lineup")) {
      const json nickname = player.value("player_nickname", json());
      players[id_of_player(player.at("player_id"))] =
          nickname.is_string() ? nickname : player.at("player_name");
    }
  }
}

}  // namespace

statsbomb_match convert_statsbomb(std::string_view events, std::optional<std::string_view> lineups,
                                  const statsbomb_options& options) try {
  const json list = list_in(events, "events");
  std::vector<timed_event> in_order;
  std::ranges::transform(list, std::back_inserter(in_order), timed);
  std::ranges::stable_sort(in_order, {},
                           [](const timed_event& each) { return std::pair(each.period, each.offset_ms); });
  converter reading(list, options);
  for (const timed_event& each : in_order) {
    reading.add(each);
  }
  statsbomb_match match = std::move(reading).finish();
  if (lineups) {
    add_lineups(list_in(*lineups, "lineups"), match.players);
  }
  return match;
} catch (const json::exception& cause) {
  throw std::runtime_error(fmt::format("this is not StatsBomb's open format: {}", cause.what()));
}

}  // namespace touchline::publishing
