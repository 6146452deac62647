// Decodes the answers that were sampled, on a thread of low priority. While that is behind, it takes only
// ads. Viewers' answers differ only in the key frame's bands, which track_checker sees to, so that frame is
// enough of most samples. The workers take turns to decode one answer of each segment whole.
#pragma once

#include <memory>

#include "io/loop.h"
#include "rehearsal/checker/track_checker.h"

namespace touchline::rehearsal {

class picture_sampler {
 public:
  picture_sampler(io::loop& owner, counters& results, const wire::plan& plan);

  void check(sampled_answer answer);
  [[nodiscard]] bool idle() const { return waiting_ == 0; }

 private:
  counters& results_;
  std::uint32_t workers_;
  segment_number next_turn_;
  unsigned waiting_ = 0;
  io::workers thread_;
};

}  // namespace touchline::rehearsal
