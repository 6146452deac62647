#include "overlay/layers.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "overlay/input/looks.h"
#include "overlay/input/spelling.h"
#include "overlay/match/players.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

constexpr std::string_view player_prefix = "player:";
constexpr std::string_view figure_prefix = "figure:";
constexpr std::size_t leaders_shown = 3;

/// With one decimal, worked out in integers.
std::string from_hundredths(std::int64_t hundredths) {
  const std::int64_t tenths = (std::abs(hundredths) + 5) / 10;
  return fmt::format("{}{}.{}", hundredths < 0 && tenths != 0 ? "-" : "", tenths / 10, tenths % 10);
}

std::string kmh(std::uint32_t cm_s) {
  return from_hundredths(std::int64_t{cm_s} * 36 / 10);
}

std::uint64_t metres(std::uint64_t cm) {
  return (cm + 50) / 100;
}

/// As a catalogue tells apart two players who have one id.
std::string id_with_side(const std::string& id, side team) {
  return team == no_side ? id : fmt::format("{}:{}", side_name(team), id);
}

std::string id_members(const match_state& state, const model::looks& looks, const player_state& player) {
  return R"("id":)" + util::dump(player.id()) + name_members(state, looks, "", player.id(), player.team());
}

std::string position(const spot& at) {
  return fmt::format("[{},{}]", from_hundredths(at.x_cm()), from_hundredths(at.y_cm()));
}

/// The players of either side with the most of something. Ties keep their order.
template <class Measure, class Show>
std::string leaders(const match_state& state, const model::looks& looks, const Measure& measure,
                    const Show& show) {
  std::vector<const player_state*> ranked;
  for (const player_state& player : state.players()) {
    if (player.team() != no_side && measure(player) > 0) {
      ranked.push_back(&player);
    }
  }
  std::ranges::stable_sort(ranked, std::greater{}, [&](const player_state* each) { return measure(*each); });
  ranked.resize(std::min(ranked.size(), leaders_shown));
  std::vector<std::string> rows;
  rows.reserve(ranked.size());
  for (const player_state* player : ranked) {
    rows.push_back(fmt::format(R"({{{},"team":"{}",{}}})", id_members(state, looks, *player),
                               side_name(player->team()), show(*player)));
  }
  return fmt::format("[{}]", fmt::join(rows, ","));
}

std::string distance_members(const player_state& player) {
  return fmt::format(R"("metres":{})", metres(player.distance_cm()));
}

std::string speed_members(const player_state& player) {
  return fmt::format(R"("kmh":{},"top_kmh":{})", in_frame(player) ? kmh(player.speed_cm_s()) : "null",
                     kmh(player.top_speed_cm_s()));
}

std::string no_layer(const match_state& /*state*/, const model::looks& /*looks*/) {
  return "{}";
}

std::string unless_zero(std::string_view key, std::uint32_t count) {
  return count == 0 ? "" : fmt::format(R"(,"{}":{})", key, count);
}

std::string unless_zero(std::string_view key, std::uint32_t home, std::uint32_t away) {
  return home + away == 0 ? "" : fmt::format(R"(,"{}":{{"home":{},"away":{}}})", key, home, away);
}

std::string score_layer(const match_state& state, const model::looks& /*looks*/) {
  const team_state& home = state.home();
  const team_state& away = state.away();
  return fmt::format(R"({{"home":{},"away":{},"cards":{{"home":{},"away":{}}}{}{}}})", home.goals(),
                     away.goals(), home.cards(), away.cards(),
                     unless_zero("red_cards", home.red_cards(), away.red_cards()),
                     unless_zero("other_cards", home.other_cards(), away.other_cards()));
}

std::string possession_layer(const match_state& state, const model::looks& /*looks*/) {
  const std::uint64_t total_ms = state.home().possession_ms() + state.away().possession_ms();
  if (total_ms == 0) {
    return R"({"home":null,"away":null})";
  }
  const std::uint64_t home_percent = (state.home().possession_ms() * 100 + total_ms / 2) / total_ms;
  return fmt::format(R"({{"home":{},"away":{}}})", home_percent, 100 - home_percent);
}

std::string distance_layer(const match_state& state, const model::looks& looks) {
  return fmt::format(R"({{"home":{},"away":{},"leaders":{}}})", metres(state.home().distance_cm()),
                     metres(state.away().distance_cm()),
                     leaders(state, looks, std::mem_fn(&player_state::distance_cm), distance_members));
}

std::string speed_layer(const match_state& state, const model::looks& looks) {
  const auto speed_now = [](const player_state& player) {
    return in_frame(player) ? player.speed_cm_s() : 0;
  };
  return fmt::format(R"({{"leaders":{}}})", leaders(state, looks, speed_now, speed_members));
}

std::string team_positions(const match_state& state, side team) {
  std::vector<std::string> members;
  for (const player_state& player : state.players()) {
    if (player.team() == team && in_frame(player)) {
      members.push_back(util::dump(player.id()) + ':' + position(player.at()));
    }
  }
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

std::string radar_layer(const match_state& state, const model::looks& /*looks*/) {
  return fmt::format(R"({{"ball":{},"home":{},"away":{}}})",
                     state.has_ball() ? position(state.ball()) : "null", team_positions(state, home_side),
                     team_positions(state, away_side));
}

/// `wanted` is an id, with or without its side. Of two players with that id, it is the first to be seen.
player_state player_of_layer(const match_state& state, const std::string& wanted) {
  for (const player_state& each : state.players()) {
    if (each.id() == wanted || id_with_side(each.id(), each.team()) == wanted) {
      return each;
    }
  }
  player_state unseen;
  unseen.set_id(wanted);
  for (const side team : {home_side, away_side}) {
    if (const std::string prefix = id_with_side("", team); wanted.starts_with(prefix)) {
      unseen.set_id(wanted.substr(prefix.size()));
      unseen.set_team(team);
    }
  }
  return unseen;
}

std::string player_layer(const match_state& state, const model::looks& looks, const std::string& id) {
  const player_state player = player_of_layer(state, id);
  return fmt::format(
      R"({{{},"team":{},"at":{},{},{},"goals":{},"cards":{}{}{}}})", id_members(state, looks, player),
      player.team() == no_side ? "null" : util::dump(side_name(player.team())),
      in_frame(player) ? position(player.at()) : "null", distance_members(player), speed_members(player),
      player.goals(), player.cards(), unless_zero("red_cards", player.red_cards()),
      unless_zero("other_cards", player.other_cards()));
}

std::string figure_layer(const match_state& state, std::string_view name) {
  const auto figure = std::ranges::find(state.supplied(), name, &supplied_figure::name);
  if (figure == state.supplied().end()) {
    return R"({"home":null,"away":null})";
  }
  return fmt::format(R"({{"home":{},"away":{}}})", figure->home() / 100.0, figure->away() / 100.0);
}

struct match_layer {
  std::string_view name;
  std::string (*render)(const match_state&, const model::looks&);
};

constexpr std::array match_layers{match_layer{"none", no_layer},
                                  match_layer{"score", score_layer},
                                  match_layer{"possession", possession_layer},
                                  match_layer{"distance", distance_layer},
                                  match_layer{"speed", speed_layer},
                                  match_layer{"radar", radar_layer}};

bool is_player_layer(std::string_view stats) {
  return stats.starts_with(player_prefix) && stats != player_prefix;
}

}  // namespace

bool is_figure_layer(std::string_view stats) {
  return stats.starts_with(figure_prefix) && stats != figure_prefix;
}

bool is_layer(std::string_view stats) {
  return is_player_layer(stats) || is_figure_layer(stats) ||
         std::ranges::count(match_layers, stats, &match_layer::name) != 0;
}

std::string layer_title(const phrasebook& book, std::string_view stats) {
  if (!is_figure_layer(stats)) {
    const auto title = book.find(stats.substr(0, stats.find(':')));
    return title == book.end() ? "" : title->second;
  }
  std::string name(stats.substr(figure_prefix.size()));
  for (const std::string& key : {std::string(stats), absl::AsciiStrToLower(std::string(stats))}) {
    if (const auto title = book.find(key); title != book.end()) {
      return title->second;
    }
  }
  std::ranges::replace(name, '_', ' ');
  name.front() = absl::ascii_toupper(static_cast<unsigned char>(name.front()));
  return util::dump(name);
}

std::string layer_json(const match_state& state, const model::looks& looks, std::string_view stats) {
  if (is_player_layer(stats)) {
    return player_layer(state, looks, std::string(stats.substr(player_prefix.size())));
  }
  if (is_figure_layer(stats)) {
    return figure_layer(state, folded(stats.substr(figure_prefix.size())));
  }
  const auto* const layer = std::ranges::find(match_layers, stats, &match_layer::name);
  return layer == match_layers.end() ? no_layer(state, looks) : layer->render(state, looks);
}

bool needs_tracking(std::string_view stats) {
  return stats != "none" && stats != "score" && !is_figure_layer(stats);
}

std::string name_members(const match_state& state, const model::looks& looks, std::string_view prefix,
                         const std::string& id, side team) {
  const model::player* named = find_player(looks, id_with_side(id, team));
  named = named == nullptr && !is_on_both_sides(state, id) ? find_player(looks, id) : named;
  const auto member = [prefix](std::string_view key, const std::string& name) {
    return name.empty() ? "" : fmt::format(R"(,"{}{}":{})", prefix, key, util::dump(name));
  };
  return named == nullptr ? "" : member("name", named->name()) + member("short", named->short_name());
}

std::string_view side_name(side team) {
  return team == home_side ? "home" : "away";
}

}  // namespace touchline::overlay
