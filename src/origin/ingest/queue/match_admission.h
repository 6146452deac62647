// Whether this origin's machine has the processor time for another match. Lateness says so too late: by then
// the cores are full, and publishers' copies of their slow requests keep them so.
#pragma once

#include <deque>
#include <functional>

#include "origin/metadata/metadata_cache.h"

namespace touchline::origin {

class match_admission {
 public:
  /// `busy_share` gives that of the machine's cores since it was last called.
  match_admission(util::scheduler& clock, const metadata_cache& feed, std::function<double()> busy_share);

  [[nodiscard]] bool has_room() const;

 private:
  void sample();

  const metadata_cache& feed_;
  std::function<double()> read_busy_share_;
  double busy_share_ = 0;
  std::deque<std::size_t> match_counts_;  // at the last few samples, oldest first
  util::timer sampling_;
};

}  // namespace touchline::origin
