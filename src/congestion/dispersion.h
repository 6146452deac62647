// A link's rate, from how far it spreads responses that left together: the packet-pair method. It needs no
// standing queue, so it also works for viewers who ask at moments of their own.
//
// A link that two responses share delays the second by the time that the first takes. Viewers' own lines and
// stalls delay either of them alike, so they cancel out. Pairs are chosen by when they left, never by
// outcome.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>

#include "util/types.h"

namespace touchline::congestion {

class dispersion {
 public:
  struct response {
    millis sent_ms = 0;
    std::uint64_t offset = 0;  // of its first byte, among all bytes sent
    std::size_t bytes = 0;
    millis delay_ms = 0;  // of its first byte, beyond its path's round trip
    std::uint32_t viewer = 0;
  };

  void heard(const response& next);
  /// 0 unless pairs have lately shown it beyond chance. It errs high where TCP holds back part of a response.
  [[nodiscard]] double bytes_per_ms(millis now_ms) const;

 private:
  void add(const response& first, const response& second);

  /// Recent ones, by the offset at which they meet a neighbour that has not been heard of.
  std::map<std::uint64_t, response> unpaired_;
  /// A viewer counts only once in a while, so one household's line does not speak for the link.
  absl::flat_hash_map<std::uint32_t, millis> counts_again_ms_;
  millis paired_ms_ = 0;
  // Sums over pairs, which fade.
  double bytes_ = 0;
  double gaps_ms_ = 0;    // as they left
  double spread_ms_ = 0;  // that the network added
  double spread_squares_ = 0;
};

}  // namespace touchline::congestion
