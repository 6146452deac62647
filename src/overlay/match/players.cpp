#include "overlay/match/players.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace touchline::overlay {
namespace {

constexpr int max_players = 128;

bool is_shirt_number(const std::string& id) {
  return std::ranges::all_of(id, absl::ascii_isdigit);
}

side opponents_of(side team) {
  return team == home_side ? away_side : home_side;
}

std::uint32_t mentions(const player_state& player, side team) {
  return team == home_side ? player.home_mentions() : player.away_mentions();
}

void set_mentions(player_state& player, side team, std::uint32_t count) {
  team == home_side ? player.set_home_mentions(count) : player.set_away_mentions(count);
}

template <class Players>
auto find_on_side(Players& players, const std::string& id, side team) {
  return std::find_if(players.begin(), players.end(),
                      [&](const player_state& each) { return each.team() == team && each.id() == id; });
}

/// Nobody is in two places, so with `is_placing` it cannot be one whom the frame has placed already.
player_state& find_or_add(match_state& state, const std::string& id, side team, bool is_placing) {
  auto& players = *state.mutable_players();
  auto found = find_on_side(players, id, team);
  if (found == players.end()) {
    found = std::find_if(players.begin(), players.end(), [&](const player_state& each) {
      return each.id() == id && !(is_placing && in_frame(each)) &&
             (team == no_side || each.team() == no_side || !is_shirt_number(id));
    });
  }
  if (found != players.end()) {
    return *found;
  }
  if (players.size() >= max_players) {
    players.erase(std::max_element(players.begin(), players.end(), [](const auto& a, const auto& b) {
      return a.unseen_ms() < b.unseen_ms();
    }));
  }
  player_state& added = *players.Add();
  added.set_id(id);
  added.set_team(team);
  return added;
}

}  // namespace

player_state& tracked_player(match_state& state, const std::string& id, side team) {
  player_state& player = find_or_add(state, id, team, true);
  if (team != no_side) {
    player.set_team(team);
    player.set_team_is_sure(true);
    player.set_team_is_tracked(true);
  }
  return player;
}

player_state& player_named(match_state& state, const std::string& id, side team) {
  player_state& player = find_or_add(state, id, team, false);
  if (player.team() == no_side && !player.has_at()) {  // as if he were new
    player.set_team(team);
  }
  return player;
}

void note_sides(match_state& state, const incident& action) {
  for (const std::string& id : {action.player(), action.off(), action.on()}) {
    if (id.empty() || action.type() == incident::goal) {
      continue;
    }
    player_state& player = player_named(state, id, action.team());
    set_mentions(player, action.team(), mentions(player, action.team()) + 1);
    if (!player.team_is_sure()) {
      player.set_team(action.team());
      player.set_team_is_sure(!is_shirt_number(id));
    }
  }
}

void forget_sides(match_state& state, const incident& action) {
  for (const std::string& id : {action.player(), action.off(), action.on()}) {
    if (id.empty() || action.type() == incident::goal) {
      continue;
    }
    player_state& player = player_named(state, id, action.team());
    set_mentions(player, action.team(), std::max(mentions(player, action.team()), 1U) - 1);
    if (player.team_is_tracked() || mentions(player, player.team()) > 0) {
      continue;
    }
    if (const side other = opponents_of(player.team()); mentions(player, other) > 0) {
      player.set_team(other);
    } else {
      player.clear_team_is_sure();
      player.set_team(player.goals() > 0 ? player.team() : no_side);
    }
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
