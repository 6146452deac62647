#include "overlay/input/event_content.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "overlay/input/event_spelling.h"
#include "overlay/input/events.h"
#include "overlay/input/labels.h"
#include "overlay/input/spelling.h"
#include "overlay/input/tracking_units.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr double max_coordinate_m = 1000;
constexpr std::uint64_t max_added_minutes = 60;
constexpr std::size_t max_title_bytes = 48;
constexpr std::uint32_t usual_lower_third_s = 8;
constexpr std::uint32_t max_lower_third_s = 120;
constexpr std::uint32_t lineup_page_s = 4;
constexpr std::size_t max_lineup = 30;
constexpr double max_figure = 99'999;

/// A missing member and a null one mean the same.
const json& member(const json& object, const char* key) {
  static const json absent;
  const auto found = object.find(key);
  return found == object.end() ? absent : *found;
}

side side_named(const json& name) {
  side named = no_side;
  if (name.is_string()) {
    side_Parse(name.get<std::string>() + "_side", &named);
  }
  return named;
}

/// No layer shows one, and his number may be a player's too.
bool is_official(const json& team) {
  return team.is_string() && names_officials(team.get<std::string>());
}

/// Keeps the first error, so that each reading function can carry on as if all were well.
class content_reader {
 public:
  event_content read(const json& object) && {
    const json& type = member(object, "type");
    incident::kind kind{};
    if (!type.is_string()) {
      fail(R"("type" must be text, such as "tracking", "goal", "card" or "retract")");
    } else if (type == "tracking") {
      content_.frame = read_frame(object);
      fail(check_units(*content_.frame));
      content_.is_glitch = !content_.error.empty();
    } else if (type == "period") {
      content_.period = read_period(member(object, "period"));
    } else if (type == "added_time") {
      read_added_time(member(object, "minutes"));
    } else if (type == "var") {
      read_var(member(object, "state"));
    } else if (type == "figures") {
      read_figures(member(object, "figures"));
    } else if (type == "lower_third") {
      read_lower_third(object);
    } else if (type == "lineup") {
      read_lineup(object);
    } else if (incident::kind_Parse(type.get<std::string>(), &kind)) {
      content_.action = read_incident(object, kind);
    }
    read_amends(object);
    if (const json& source = member(object, stored_source_key); source.is_string()) {
      content_.source = source.get<std::string>().substr(0, max_name_bytes);
    }
    return std::move(content_);
  }

 private:
  void fail(std::string error) {
    if (content_.error.empty()) {
      content_.error = std::move(error);
    }
  }

  std::string read_name(const json& value, std::string_view key) {
    std::string name = value.is_string() ? value.get<std::string>() : "";
    if (name.empty() || name.size() > max_name_bytes) {
      fail(fmt::format(R"("{}" must be text of 1 to {} bytes)", key, max_name_bytes));
    }
    return name;
  }

  std::optional<spot> read_spot(const json& object) {
    const json& x = member(object, "x");
    const json& y = member(object, "y");
    if (x.is_null() && y.is_null() && (object.is_null() || object.is_object())) {
      return std::nullopt;
    }
    std::optional<spot> at =
        x.is_number() && y.is_number() ? spot_at(x.get<double>(), y.get<double>()) : std::nullopt;
    if (!at) {
      fail(fmt::format(R"(a position needs "x" and "y": numbers of metres from the centre spot, up to {})",
                       max_coordinate_m));
    }
    return at;
  }

  tracking_frame read_frame(const json& object) {
    tracking_frame frame{.ball = read_spot(member(object, "ball"))};
    const json& players = member(object, "players");
    if ((!players.is_null() && !players.is_array()) || players.size() > max_players_a_frame) {
      fail(fmt::format(R"("players" must be a list of at most {})", max_players_a_frame));
      return frame;
    }
    std::set<std::pair<json, std::string>> placed;
    for (const json& player : players) {
      std::string id = read_name(member(player, "id"), "id");
      const json& team = member(player, "team");
      if ((team.is_null() || side_named(team) != no_side) && !placed.emplace(team, id).second) {
        fail(fmt::format("the frame has the player {} twice on one side; give each an id of their own",
                         excerpt(id)));
      }
      if (auto at = read_spot(player); at && !is_official(team)) {
        frame.players.push_back({std::move(id), side_named(team), std::move(*at)});
      }
    }
    return frame;
  }

  period_state::kind read_period(const json& name) {
    period_state::kind period{};
    if (!name.is_string() || !period_state::kind_Parse(name.get<std::string>(), &period)) {
      fail(R"("period" must be first_half, half_time, second_half, extra_first, extra_second, )"
           "shootout or full_time");
    }
    return period;
  }

  void read_added_time(const json& minutes) {
    if (minutes.is_number_unsigned() && minutes.get<std::uint64_t>() <= max_added_minutes) {
      content_.added_minutes = minutes.get<std::uint32_t>();
    } else {
      fail(fmt::format(R"("minutes" must be a whole number from 0 to {})", max_added_minutes));
    }
  }

  void read_var(const json& state) {
    content_.var_is_running = state != "over";
    if (!state.is_null() && state != "check" && state != "over") {
      fail(R"("state" must be "check" or "over")");
    }
  }

  void read_figures(const json& figures) {
    const auto is_valid = [](const json& value) {
      return value.is_number() && value >= 0.0 && value <= max_figure;
    };
    const auto is_pair = [&](const json& pair) {
      return is_valid(member(pair, "home")) && is_valid(member(pair, "away"));
    };
    if (!figures.is_object() || figures.size() > max_supplied_figures ||
        !std::ranges::all_of(figures, is_pair)) {
      fail(fmt::format(
          R"("figures" must give up to {} totals from 0 to {}, as in {{"xg": {{"home": 1.2, "away": 0}}}})",
          max_supplied_figures, max_figure));
      return;
    }
    const auto hundredths = [](const json& value) {
      return static_cast<std::uint32_t>(std::lround(value.get<double>() * 100));
    };
    for (const auto& [name, pair] : figures.items()) {
      supplied_figure& added = content_.figures.emplace_back();
      added.set_name(folded(read_name(name, "figures")));
      added.set_home(hundredths(pair.at("home")));
      added.set_away(hundredths(pair.at("away")));
    }
  }

  void read_lower_third(const json& object) {
    lower_third& shown = content_.lower_thirds.emplace_back();
    std::uint32_t duration_s = usual_lower_third_s;
    fail(first_error({read_text(object, "title", name_rule, *shown.mutable_title()),
                      read_text(object, "text", name_rule, *shown.mutable_text()),
                      read_count(object, "duration_s", "seconds", max_lower_third_s, duration_s)}));
    shown.set_duration_s(duration_s);
    if (shown.text().empty() || shown.title().size() > max_title_bytes) {
      fail(fmt::format(R"(a lower third needs "text", and may have a "title" of up to {} bytes)",
                       max_title_bytes));
    }
  }

  void read_lineup(const json& object) {
    lower_third& shown = content_.lower_thirds.emplace_back();
    shown.set_duration_s(lineup_page_s);
    shown.set_team(side_named(member(object, "team")));
    const json& players = member(object, "players");
    if (shown.team() == no_side || !players.is_array() || players.empty() || players.size() > max_lineup) {
      fail(fmt::format(R"(a line-up needs "team", and the ids of 1 to {} "players")", max_lineup));
      return;
    }
    for (const json& id : players) {
      shown.add_players(id.is_number_integer() ? id.dump() : read_name(id, "players"));
    }
  }

  void read_amends(const json& object) {
    const json& amends = member(object, "amends");
    if (amends.is_number_unsigned() && amends > 0 && amends < member(object, "seq")) {
      content_.amends = amends.get<std::uint64_t>();
    } else if (object.contains("amends")) {
      content_.is_glitch = false;
      fail(R"("amends" must be the seq of an earlier event)");
    }
  }

  incident read_incident(const json& object, incident::kind kind) {
    incident action;
    action.set_type(kind);
    if (kind == incident::retract) {
      const json& ref = member(object, "ref");
      action.set_ref(ref.is_number_unsigned() ? ref.get<std::uint64_t>() : 0);
      if (is_named(object) ? !ref.is_string() : action.ref() == 0) {
        fail(fmt::format(R"("ref" must be the {} of the goal or card to cancel)",
                         is_named(object) ? "id" : "seq"));
      }
      return action;
    }
    action.set_team(side_named(member(object, "team")));
    if (action.team() == no_side) {
      fail(R"("team" must be "home" or "away")");
    }
    if (kind == incident::substitution) {
      action.set_off(read_name(member(object, "off"), "off"));
      action.set_on(read_name(member(object, "on"), "on"));
      return action;
    }
    if (kind == incident::shootout_kick) {
      const json& scored = member(object, "scored");
      action.set_scored(scored == true);
      if (!scored.is_boolean()) {
        fail(R"("scored" must be true or false)");
      }
    }
    if (const json& player = member(object, "player"); !player.is_null()) {
      action.set_player(read_name(player, "player"));
    }
    if (const json& own = member(object, "own_goal"); own.is_boolean()) {
      content_.own_goal = own.get<bool>();
    }
    if (const json& colour = member(object, "colour"); kind == incident::card && !colour.is_null()) {
      action.set_colour(read_name(colour, "colour"));
    }
    return action;
  }

  event_content content_;
};

}  // namespace

std::optional<spot> spot_at(double x_m, double y_m) {
  if (std::max(std::abs(x_m), std::abs(y_m)) > max_coordinate_m) {
    return std::nullopt;
  }
  spot at;
  at.set_x_cm(static_cast<std::int32_t>(std::lround(x_m * 100)));
  at.set_y_cm(static_cast<std::int32_t>(std::lround(y_m * 100)));
  return at;
}

event_content read_content(const json& object) {
  return content_reader().read(object);
}

}  // namespace touchline::overlay
