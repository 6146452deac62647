// Decodes the answers that were sampled, on a thread of low priority. While that is behind, it takes no more.
#pragma once

#include <memory>

#include "io/loop.h"
#include "rehearsal/checker/track_checker.h"

namespace touchline::rehearsal {

class picture_sampler {
 public:
  picture_sampler(io::loop& owner, counters& results);

  void check(sampled_answer answer);
  [[nodiscard]] bool idle() const { return waiting_ == 0; }

 private:
  counters& results_;
  unsigned waiting_ = 0;
  io::workers thread_;
};

}  // namespace touchline::rehearsal
