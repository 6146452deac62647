#include "overlay/match/movement.h"

#include <algorithm>
#include <cmath>

#include "overlay/match/match_clock.h"
#include "overlay/match/players.h"

namespace touchline::overlay {
namespace {

/// More than a stamp may run ahead of the origin's clock: only a clock that was reset steps back so far.
constexpr millis clock_reset_ms = 15'000;
constexpr millis speed_smoothing_ms = 400;
/// Nobody runs faster: a longer step is the tracking system correcting itself.
constexpr std::int64_t max_speed_cm_s = 1250;
constexpr std::int64_t ball_control_cm = 200;

std::int64_t distance_cm(const spot& from, const spot& to) {
  const std::int64_t x = std::int64_t{to.x_cm()} - from.x_cm();
  const std::int64_t y = std::int64_t{to.y_cm()} - from.y_cm();
  // IEEE 754 rounds a square root exactly, so this is the same everywhere.
  return std::llround(std::sqrt(static_cast<double>(x * x + y * y)));
}

void advance_time(match_state& state, millis elapsed_ms) {
  const bool continuous = elapsed_ms > 0 && elapsed_ms <= max_gap_ms;
  if (team_state* holder = team_of(state, state.holder());
      holder != nullptr && continuous && state.has_ball() && in_play(state)) {
    holder->set_possession_ms(holder->possession_ms() + static_cast<std::uint64_t>(elapsed_ms));
  }
  if (continuous && !state.has_period()) {
    state.set_tracked_ms(state.tracked_ms() + elapsed_ms);
  }
  state.clear_ball();
  for (player_state& player : *state.mutable_players()) {
    player.set_unseen_ms(player.unseen_ms() + (continuous ? elapsed_ms : max_gap_ms + 1));
    if (player.unseen_ms() > max_gap_ms) {
      player.clear_at();
      player.clear_speed_cm_s();
    }
  }
}

void add_step(match_state& state, player_state& player, const spot& to) {
  const millis taken_ms = player.unseen_ms();
  const std::int64_t step_cm = std::min(distance_cm(player.at(), to), max_speed_cm_s * taken_ms / 1000);
  const millis weight_ms = std::min(taken_ms, speed_smoothing_ms);
  const std::int64_t blended =
      step_cm * 1000 / taken_ms * weight_ms + player.speed_cm_s() * (speed_smoothing_ms - weight_ms);
  player.set_speed_cm_s(static_cast<std::uint32_t>(blended / speed_smoothing_ms));
  if (!in_play(state)) {
    return;
  }
  player.set_top_speed_cm_s(std::max(player.top_speed_cm_s(), player.speed_cm_s()));
  player.set_distance_cm(player.distance_cm() + static_cast<std::uint64_t>(step_cm));
  if (team_state* team = team_of(state, player.team())) {
    team->set_distance_cm(team->distance_cm() + static_cast<std::uint64_t>(step_cm));
  }
}

void update_position(match_state& state, const player_position& position) {
  player_state& player = tracked_player(state, position.id, position.team);
  if (player.has_at() && player.unseen_ms() > 0) {
    add_step(state, player, position.at);
  }
  *player.mutable_at() = position.at;
  player.clear_unseen_ms();
}

/// The ball stays with a side, through its passes, until an opponent is the nearest within reach of it.
void update_possession(match_state& state) {
  std::int64_t nearest_cm = ball_control_cm + 1;
  for (const player_state& player : state.players()) {
    if (in_frame(player) && player.team() != no_side) {
      if (const std::int64_t apart_cm = distance_cm(player.at(), state.ball()); apart_cm < nearest_cm) {
        nearest_cm = apart_cm;
        state.set_holder(player.team());
      }
    }
  }
}

}  // namespace

void apply_frame(match_state& state, millis time_ms, const tracking_frame& frame) {
  const millis elapsed_ms = state.has_frame_ms() ? time_ms - state.frame_ms() : 0;
  if (elapsed_ms < 0 && elapsed_ms > -clock_reset_ms) {
    return;
  }
  if (elapsed_ms != 0) {
    advance_time(state, elapsed_ms);
  }
  state.set_frame_ms(time_ms);
  for (const player_position& position : frame.players) {
    update_position(state, position);
  }
  if (frame.ball) {
    *state.mutable_ball() = *frame.ball;
  }
  if (state.has_ball()) {
    update_possession(state);
  }
}

void kick_off(match_state& state, millis time_ms) {
  const millis played_ms = state.frame_ms() - time_ms;
  const millis warm_up_ms = state.tracked_ms() - played_ms;
  if (!state.has_frame_ms() || played_ms > std::max(max_gap_ms, warm_up_ms)) {
    return;
  }
  for (team_state* team : {state.mutable_home(), state.mutable_away()}) {
    team->clear_possession_ms();
    team->clear_distance_cm();
  }
  for (player_state& player : *state.mutable_players()) {
    player.clear_distance_cm();
    player.clear_top_speed_cm_s();
  }
}

}  // namespace touchline::overlay
