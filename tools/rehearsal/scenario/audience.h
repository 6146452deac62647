// Who watches, as a pure function of the scenario. The audience is a row of slots: slot i is taken while the
// curve is above i. A slot's site and its occupants' choices do not depend on how slots are split among
// workers.
#pragma once

#include <cstdint>

#include "model/types.h"
#include "rehearsal/scenario/rng.h"
#include "rehearsal/scenario/scenario.h"

namespace touchline::rehearsal {

enum class behaviour : std::uint8_t { live, stock, slow, one_url };

constexpr bool uses_playlist(behaviour kind) {
  return kind == behaviour::stock || kind == behaviour::one_url;
}

class audience {
 public:
  explicit audience(const scenario& settings);

  /// Those present at second 0 arrive over the first five seconds.
  [[nodiscard]] std::uint64_t slots_taken(double at_s) const;
  /// The curve's peak. Crowds sit beyond it.
  [[nodiscard]] std::uint64_t slots() const;
  [[nodiscard]] site_id site_of(std::uint64_t slot) const;
  /// All that is random about a slot's nth occupant.
  [[nodiscard]] rng occupant(std::uint64_t slot, std::uint32_t nth) const;

  behaviour draw_behaviour(rng& from) const;
  combination draw_choice(rng& from, site_id site) const;
  combination draw_uniform_choice(rng& from) const;

 private:
  const scenario& settings_;
  rng seeded_;
  zipf sites_;
  zipf languages_;
  zipf stats_;
  zipf sponsors_;
};

}  // namespace touchline::rehearsal
