// What one segment cost one thread of the lean server, as a line of numbers in its output. Times are CPU
// time.
#pragma once

#include <cstddef>
#include <istream>

namespace touchline::bench {

struct burst_figures {
  std::size_t answers = 0;
  double writing_us = 0;
  std::size_t composites = 0;
  double compositing_us = 0;
  double period_us = 0;  // all that the thread did since the burst before, this one included

  void operator+=(const burst_figures& more) {
    answers += more.answers;
    writing_us += more.writing_us;
    composites += more.composites;
    compositing_us += more.compositing_us;
    period_us += more.period_us;
  }
};

inline std::istream& operator>>(std::istream& log, burst_figures& line) {
  return log >> line.answers >> line.writing_us >> line.composites >> line.compositing_us >> line.period_us;
}

}  // namespace touchline::bench
