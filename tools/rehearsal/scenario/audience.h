// Who watches, as a pure function of the scenario. The audience is a row of seats: seat i is taken while the
// curve is above i. A seat's site and its occupants' tastes do not depend on how seats are split among
// workers.
#pragma once

#include <cstdint>

#include "model/types.h"
#include "rehearsal/scenario/rng.h"
#include "rehearsal/scenario/scenario.h"

namespace touchline::rehearsal {

enum class manner : std::uint8_t { live, stock, slow };

class audience {
 public:
  explicit audience(const scenario& play);

  /// Those present at second 0 arrive over the first five seconds.
  [[nodiscard]] std::uint64_t seats_taken(double at_s) const;
  /// The curve's peak. Crowds sit beyond it.
  [[nodiscard]] std::uint64_t seats() const;
  [[nodiscard]] site_id site_of(std::uint64_t seat) const;
  /// All that is random about a seat's nth occupant.
  [[nodiscard]] rng occupant(std::uint64_t seat, std::uint32_t nth) const;

  manner draw_manner(rng& from) const;
  combination draw_choice(rng& from, site_id site) const;
  combination draw_uniform_choice(rng& from) const;

 private:
  const scenario& play_;
  rng seeded_;
  zipf sites_;
  zipf languages_;
  zipf stats_;
  zipf sponsors_;
};

}  // namespace touchline::rehearsal
