#include "overlay/input/tracking_units.h"

#include <algorithm>
#include <cstdlib>
#include <set>

namespace touchline::overlay {
namespace {

constexpr int half_length_cm = 5250;
constexpr int half_width_cm = 3400;
/// How far outside the lines play can take a player.
constexpr int run_off_cm = 1000;
/// A fraction of the pitch, read as metres. It is a little over 1 outside the lines.
constexpr int max_fraction_cm = 110;
/// As many can stand over the ball at a kick-off.
constexpr std::size_t max_at_centre_spot = 3;

bool is_in_fractions(const std::vector<player_position>& players) {
  std::set<std::pair<int, int>> places;  // some trackers put everyone whom they have lost at 0, 0
  for (const player_position& player : players) {
    if (std::max(std::abs(player.at.x_cm()), std::abs(player.at.y_cm())) > max_fraction_cm) {
      return false;
    }
    places.emplace(player.at.x_cm(), player.at.y_cm());
  }
  return places.size() > max_at_centre_spot;
}

/// Teams that leave by a tunnel are off the pitch too, but not both behind a goal and beyond a touchline.
bool is_from_a_corner(const std::vector<player_position>& players) {
  const auto anyone = [&](auto is_there) {
    return std::ranges::any_of(players, is_there, &player_position::at);
  };
  return !anyone([](const spot& at) { return std::min(at.x_cm(), at.y_cm()) < -run_off_cm; }) &&
         anyone([](const spot& at) {
           return at.x_cm() > half_length_cm + run_off_cm && at.y_cm() <= half_width_cm;
         }) &&
         anyone([](const spot& at) {
           return at.y_cm() > half_width_cm + run_off_cm && at.x_cm() <= half_length_cm;
         });
}

}  // namespace

std::string check_units(const tracking_frame& frame) {
  if (is_in_fractions(frame.players)) {
    return "the positions look like fractions of the pitch, and would put every player on the centre spot; "
           "send "
           "metres from that spot, such as (x - 0.5) * 105, with y positive away from the main camera";
  }
  if (is_from_a_corner(frame.players)) {
    return "the positions look measured from a corner, and would put players in the stands; send metres from "
           "the centre spot, with y positive away from the main camera";
  }
  return {};
}

}  // namespace touchline::overlay
