// What one response costs the loop, in elapsed time.
//
// It remembers about half a burst, since the last writes of one are not like the first. But when a neighbour
// takes the processor, that would be half a slow burst too long, so a steep rise is believed at once.
// Other work can hold up a part of a burst just as much, so the next burst starts from this one's mean.
#pragma once

#include <cstdint>

#include "util/types.h"

namespace touchline::edge {

class write_cost {
 public:
  /// That many responses took that long, and that much of it on a processor, at an edge with that many
  /// viewers.
  void record(std::uint32_t responses, millis elapsed_ms, double processor_ms, std::uint32_t viewers);
  /// A segment has come. It ends the last burst, if most of the viewers have been written to since that
  /// began.
  void begin_burst(std::uint32_t viewers);
  /// For a machine that has nothing to write, and would otherwise never see relief.
  void fade() { remembered_.ms /= 2; }

  [[nodiscard]] millis time_for_ms(std::size_t responses) const;
  /// For how much of the current or the last burst the loop has responses to write, and no processor. What
  /// has been written counts as it was timed.
  [[nodiscard]] millis denied_ms(std::uint32_t viewers) const;
  [[nodiscard]] int responses_in(millis span_ms) const;

 private:
  struct sum {
    double responses = 0;
    double ms = 0;
    double denied_ms = 0;  // of those

    [[nodiscard]] sum scaled_to(double count) const {
      return {count, ms * count / responses, denied_ms * count / responses};
    }
  };

  sum remembered_{.responses = 500};  // it starts with some that cost nothing, so that a few set no limit
  sum before_latest_ = remembered_;
  sum latest_;
  sum burst_;
};

}  // namespace touchline::edge
