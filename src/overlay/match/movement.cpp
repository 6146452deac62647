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
constexpr std::int64_t max_speed_cm_s = 1200;
/// Over less, the noise in positions and stamps would make a sprint look like a correction.
constexpr millis min_step_ms = 100;
/// A top speed is the mean over this long. Two such runs are timed at once, half of it apart.
constexpr millis timed_run_ms = 1000;
constexpr std::int64_t ball_control_cm = 200;

displacement between(const spot& from, const spot& to, millis taken_ms = 0) {
  displacement moved;
  moved.set_x_cm(to.x_cm() - from.x_cm());
  moved.set_y_cm(to.y_cm() - from.y_cm());
  moved.set_taken_ms(taken_ms);
  return moved;
}

void extend(displacement& moved, const displacement& further) {
  moved.set_x_cm(moved.x_cm() + further.x_cm());
  moved.set_y_cm(moved.y_cm() + further.y_cm());
  moved.set_taken_ms(moved.taken_ms() + further.taken_ms());
}

std::int64_t length_cm(const displacement& moved) {
  const std::int64_t x = moved.x_cm();
  const std::int64_t y = moved.y_cm();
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
      player.clear_step();
      player.clear_timed_runs();
    }
  }
}

std::int64_t mean_cm_s(const displacement& moved) {
  return length_cm(moved) * 1000 / moved.taken_ms();
}

void update_speed(player_state& player, const displacement& step) {
  const millis weight_ms = std::min(step.taken_ms(), speed_smoothing_ms);
  const std::int64_t blended =
      mean_cm_s(step) * weight_ms + player.speed_cm_s() * (speed_smoothing_ms - weight_ms);
  player.set_speed_cm_s(static_cast<std::uint32_t>(blended / speed_smoothing_ms));
}

/// It goes by the straight line from a run's start to its end, to which a tracker's jitter adds least.
void update_top_speed(player_state& player, const displacement& step) {
  auto& runs = *player.mutable_timed_runs();
  if (runs.empty() || runs.rbegin()->taken_ms() >= timed_run_ms / 2) {
    runs.Add();
  }
  for (displacement& run : runs) {
    extend(run, step);
  }
  for (; !runs.empty() && runs[0].taken_ms() >= timed_run_ms; runs.erase(runs.begin())) {
    player.set_top_speed_cm_s(
        std::max(player.top_speed_cm_s(), static_cast<std::uint32_t>(mean_cm_s(runs[0]))));
  }
}

void add_distance(match_state& state, player_state& player, std::int64_t step_cm) {
  player.set_distance_cm(player.distance_cm() + static_cast<std::uint64_t>(step_cm));
  if (team_state* team = team_of(state, player.team())) {
    team->set_distance_cm(team->distance_cm() + static_cast<std::uint64_t>(step_cm));
  }
}

/// A correction says nothing of how the player moved, so he is taken to have kept his pace.
void add_step(match_state& state, player_state& player, const displacement& step) {
  const bool is_correction = mean_cm_s(step) > max_speed_cm_s;
  if (!is_correction) {
    update_speed(player, step);
  }
  if (in_play(state)) {
    add_distance(state, player,
                 is_correction ? player.speed_cm_s() * step.taken_ms() / 1000 : length_cm(step));
  }
  if (in_play(state) && !is_correction) {
    update_top_speed(player, step);
  } else {
    player.clear_timed_runs();
  }
}

void update_position(match_state& state, const player_position& position) {
  player_state& player = tracked_player(state, position.id, position.team);
  if (player.has_at() && player.unseen_ms() > 0) {
    extend(*player.mutable_step(), between(player.at(), position.at, player.unseen_ms()));
  }
  if (player.step().taken_ms() >= min_step_ms) {
    add_step(state, player, player.step());
    player.clear_step();
  }
  *player.mutable_at() = position.at;
  player.clear_unseen_ms();
}

/// The ball stays with a side, through its passes, until an opponent is the nearest within reach of it.
void update_possession(match_state& state) {
  std::int64_t nearest_cm = ball_control_cm + 1;
  for (const player_state& player : state.players()) {
    if (in_frame(player) && player.team() != no_side) {
      if (const std::int64_t apart_cm = length_cm(between(player.at(), state.ball()));
          apart_cm < nearest_cm) {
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
    player.clear_timed_runs();
  }
}

}  // namespace touchline::overlay
