#include "overlay/match/players.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace touchline::overlay {
namespace {

constexpr int max_players = 128;

side opponents_of(side team) {
  return team == home_side ? away_side : home_side;
}

template <class Players>
auto find_on_side(Players& players, const std::string& id, side team) {
  return std::find_if(players.begin(), players.end(),
                      [&](const player_state& each) { return each.team() == team && each.id() == id; });
}

/// Nobody is in two places, so with `is_placing` it cannot be one whom the frame has placed already.
player_state* find_player(match_state& state, const std::string& id, side team, bool is_placing) {
  auto& players = *state.mutable_players();
  auto found = find_on_side(players, id, team);
  if (found == players.end()) {
    found = std::find_if(players.begin(), players.end(), [&](const player_state& each) {
      return each.id() == id && !(is_placing && in_frame(each)) &&
             (team == no_side || each.team() == no_side || !is_shirt_number(id));
    });
  }
  return found == players.end() ? nullptr : &*found;
}

player_state* add_player(match_state& state, const std::string& id) {
  player_state* added = state.add_players();
  added->set_id(id);
  return added;
}

}  // namespace

bool is_shirt_number(const std::string& id) {
  return std::ranges::all_of(id, absl::ascii_isdigit);
}

player_state& tracked_player(match_state& state, const std::string& id, side team) {
  player_state* player = find_player(state, id, team, true);
  if (player == nullptr) {
    if (auto& players = *state.mutable_players(); players.size() >= max_players) {
      players.erase(std::ranges::max_element(players, {}, &player_state::unseen_ms));
    }
    player = add_player(state, id);
  }
  if (team != no_side) {
    player->set_team(team);
    player->set_team_is_sure(true);
    player->set_team_is_tracked(true);
  }
  return *player;
}

player_state* player_named(match_state& state, const std::string& id, side team) {
  player_state* player = find_player(state, id, team, false);
  if (player == nullptr) {
    if (id.empty() || state.players_size() >= 2 * max_players) {
      return nullptr;
    }
    player = add_player(state, id);
    player->set_only_named(true);
  }
  if (player->team() == no_side && !player->has_at()) {
    player->set_team(team);
  }
  return player;
}

void note_sides(match_state& state, const incident& action) {
  for (const std::string& id : {action.player(), action.off(), action.on()}) {
    player_state* player = action.type() == incident::goal ? nullptr : player_named(state, id, action.team());
    if (player != nullptr && !player->team_is_sure()) {
      player->set_team(action.team());
      player->set_team_is_sure(!is_shirt_number(id));
    }
  }
}

void keep_only_tracking(match_state& state) {
  for (player_state& player : std::exchange(*state.mutable_players(), {})) {
    if (player.only_named() && !player.has_at()) {
      continue;
    }
    if (!player.team_is_tracked()) {
      player.clear_team();
      player.clear_team_is_sure();
    }
    player.clear_only_named();
    player.clear_goals();
    player.clear_cards();
    state.mutable_players()->Add(std::move(player));
  }
}

bool is_own_goal(const match_state& state, const incident& goal) {
  const auto& players = state.players();
  const auto opponent = find_on_side(players, goal.player(), opponents_of(goal.team()));
  return opponent != players.end() && opponent->team_is_sure() && !is_on_both_sides(state, goal.player());
}

side players_side(const incident& action) {
  return action.own_goal() ? opponents_of(action.team()) : action.team();
}

bool is_on_both_sides(const match_state& state, const std::string& id) {
  const auto& players = state.players();
  return find_on_side(players, id, home_side) != players.end() &&
         find_on_side(players, id, away_side) != players.end();
}

bool in_frame(const player_state& player) {
  return player.has_at() && player.unseen_ms() == 0;
}

team_state* team_of(match_state& state, side team) {
  if (team == no_side) {
    return nullptr;
  }
  return team == home_side ? state.mutable_home() : state.mutable_away();
}

}  // namespace touchline::overlay
