#include "publishing/play_simulation.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace touchline::publishing {
namespace {

constexpr double step_s = play_simulation::step_ms / 1000.0;
constexpr double goal_share = 0.5;
constexpr double interception_share = 0.2;
constexpr double shooting_range_m = 24;

/// Home's 4-3-3, with the ball on the centre spot.
constexpr std::array<point, players_a_side> formation{
    point{-49, 0}, point{-24, -22}, point{-28, -8}, point{-28, 8}, point{-24, 22}, point{-12, 0},
    point{8, -22}, point{-5, -11},  point{12, 0},   point{-5, 11}, point{8, 22}};

double forward(std::size_t player) {
  return is_home(player) ? 1 : -1;
}

point on_pitch(point at) {
  return {std::clamp(at.real(), 1 - half_length_m, half_length_m - 1),
          std::clamp(at.imag(), 1 - half_width_m, half_width_m - 1)};
}

point at_most(point vector, double length) {
  return std::abs(vector) > length ? vector * (length / std::abs(vector)) : vector;
}

}  // namespace

std::string player_id(std::size_t player) {
  return fmt::format("{}{}", is_home(player) ? 'h' : 'a', player % players_a_side + 1);
}

play_simulation::play_simulation(std::uint64_t seed, double incidents_per_minute)
    : random_(seed), incidents_per_minute_(incidents_per_minute) {
  for (std::size_t player = 0; player < players_in_all; ++player) {
    players_.at(player) = {.at = formation.at(player % players_a_side) * forward(player),
                           .pace = between(7, 9.5)};
  }
  players_.at(carrier_).at = ball_;
  schedule_incident();
}

std::vector<play_incident> play_simulation::step() {
  elapsed_ms_ += step_ms;
  for (std::size_t player = 0; player < players_in_all; ++player) {
    run(player);
  }
  std::vector<play_incident> incidents;
  if (move_ball()) {
    incidents.push_back({.goal = true, .player = carrier_});
    goal_coming_ = false;
    phase_ = phase::restart;
    carrier_ = outfielder(!is_home(carrier_));
  }
  for (; next_incident_ms_ <= static_cast<double>(elapsed_ms_); schedule_incident()) {
    const bool goal = between(0, 1) < goal_share;
    if (goal && !goal_coming_) {
      goal_coming_ = true;
    } else {  // a goal too, if they are asked for faster than they can be played
      incidents.push_back({.goal = goal, .player = outfielder(between(0, 1) < 0.5)});
    }
  }
  return incidents;
}

double play_simulation::between(double least, double most) {
  return std::uniform_real_distribution(least, most)(random_);
}

std::size_t play_simulation::outfielder(bool home) {
  return (home ? 1 : players_a_side + 1) + random_() % (players_a_side - 1);
}

void play_simulation::schedule_incident() {
  next_incident_ms_ += incidents_per_minute_ > 0
                           ? std::exponential_distribution(incidents_per_minute_ / 60'000)(random_)
                           : std::numeric_limits<double>::infinity();
}

point play_simulation::aim_of(std::size_t player) const {
  const runner& self = players_.at(player);
  if (player == carrier_) {
    const point goal(half_length_m * forward(player), 0);
    return phase_ == phase::dribble ? self.at + at_most(goal - self.at, goal_coming_ ? 20 : 9) : ball_;
  }
  const point place = formation.at(player % players_a_side) * forward(player);
  if (player % players_a_side == 0) {
    return place + point(0, ball_.imag() * 0.1);
  }
  const bool presses = is_home(player) != is_home(carrier_) && std::abs(self.at - ball_) < 7;
  return presses ? ball_ - 3 * forward(player)
                 : place + self.wander + point(ball_.real() * 0.45, ball_.imag() * 0.25);
}

void play_simulation::run(std::size_t player) {
  constexpr double new_ideas_a_second = 0.2;
  constexpr double agility = 1.8;
  constexpr double urgency = 0.45;
  runner& self = players_.at(player);
  if (between(0, 1) < new_ideas_a_second * step_s) {
    self.wander = {between(-6, 6), between(-5, 5)};
  }
  const point wanted = at_most((on_pitch(aim_of(player)) - self.at) * urgency, self.pace);
  self.velocity += (wanted - self.velocity) * (agility * step_s);
  self.at = on_pitch(self.at + self.velocity * step_s);
}

bool play_simulation::roll_ball(point target, double metres_a_second) {
  ball_ += at_most(target - ball_, metres_a_second * step_s);
  return std::abs(target - ball_) < 0.1;
}

void play_simulation::choose_next_move() {
  const point goal((half_length_m + 1) * forward(carrier_), 0);
  if (goal_coming_ && std::abs(goal - ball_) < shooting_range_m) {
    phase_ = phase::shot;
    shot_at_ = goal + point(0, between(-3, 3));
    return;
  }
  // The best of a few players who might get it: the nearest, or with a goal coming the most advanced.
  const bool home = is_home(carrier_) != (!goal_coming_ && between(0, 1) < interception_share);
  const std::array options{outfielder(home), outfielder(home), outfielder(home)};
  carrier_ = std::ranges::min(options, {}, [&](std::size_t player) {
    return std::abs(position(player) - (goal_coming_ ? goal : ball_));
  });
  phase_ = phase::pass;
}

bool play_simulation::move_ball() {
  const runner& carrier = players_.at(carrier_);
  switch (phase_) {
    case phase::dribble:
      roll_ball(carrier.at + at_most(carrier.velocity, 0.9), 12);
      if (elapsed_ms_ >= next_move_ms_) {
        choose_next_move();
      }
      break;
    case phase::pass:
      if (roll_ball(carrier.at, 17)) {
        phase_ = phase::dribble;
        next_move_ms_ = elapsed_ms_ + static_cast<millis>(between(600, 2600));
      }
      break;
    case phase::shot:
      return roll_ball(shot_at_, 28);
    case phase::restart:
      if (roll_ball({}, 12)) {
        phase_ = phase::pass;
      }
      break;
  }
  return false;
}

}  // namespace touchline::publishing
