// Twenty-two players and a ball, moved in fixed steps from a seed. Two of these with the same settings stay
// in step, which is how the built-in match's picture agrees with its tracking.
#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <random>
#include <string>
#include <vector>

#include "util/types.h"

namespace touchline::publishing {

/// Metres from the centre spot: the real part runs along the pitch, toward the goal that home attacks.
using point = std::complex<double>;

constexpr double half_length_m = 52.5;
constexpr double half_width_m = 34;
constexpr std::size_t players_a_side = 11;
constexpr std::size_t players_in_all = 2 * players_a_side;

/// Players are numbered from 0, home first.
constexpr bool is_home(std::size_t player) {
  return player < players_a_side;
}
/// h1 to h11 and a1 to a11.
std::string player_id(std::size_t player);

struct play_incident {
  bool goal = false;  // or else a card
  std::size_t player = 0;
};

class play_simulation {
 public:
  static constexpr millis step_ms = 20;

  play_simulation(std::uint64_t seed, double incidents_per_minute);

  /// Moves everything on by step_ms, and says what happened.
  std::vector<play_incident> step();

  [[nodiscard]] millis elapsed_ms() const { return elapsed_ms_; }
  [[nodiscard]] point ball() const { return ball_; }
  [[nodiscard]] point position(std::size_t player) const { return players_.at(player).at; }
  /// Who has the ball, or is about to get it.
  [[nodiscard]] std::size_t carrier() const { return carrier_; }

 private:
  struct runner {
    point at;
    point velocity;
    point wander;     // from the place that the formation gives
    double pace = 0;  // top speed, in metres a second
  };
  enum class phase : std::uint8_t { dribble, pass, shot, restart };

  double between(double least, double most);
  std::size_t outfielder(bool home);
  void schedule_incident();
  [[nodiscard]] point aim_of(std::size_t player) const;
  void run(std::size_t player);
  bool roll_ball(point target, double metres_a_second);
  void choose_next_move();
  /// True if the ball has just gone in.
  bool move_ball();

  std::mt19937_64 random_;
  double incidents_per_minute_;
  std::array<runner, players_in_all> players_;
  point ball_;
  point shot_at_;
  phase phase_ = phase::dribble;
  std::size_t carrier_ = 8;
  bool goal_coming_ = false;
  millis elapsed_ms_ = 0;
  millis next_move_ms_ = 500;
  double next_incident_ms_ = 0;
};

}  // namespace touchline::publishing
