// Since when a viewer has been served here from one country, without a pause in which it could have been
// elsewhere. Receipts carry that date and not their own, so that the ledger can still join them into runs.
#pragma once

#include <algorithm>

#include "model/types.h"

namespace touchline::edge {

class country_stay {
 public:
  /// For each picture that is sent. `now_ms` is cluster time.
  std::uint32_t began_s(country_code country, millis now_ms, millis segment_ms) {
    if (country != country_ || now_ms > until_ms_) {
      began_s_ = std::max(began_s_ + 1, static_cast<std::uint32_t>(now_ms / 1000));
    }
    country_ = country;
    until_ms_ = now_ms + (2 * segment_ms);
    return began_s_;
  }

 private:
  millis until_ms_ = 0;
  std::uint32_t began_s_ = 0;
  country_code country_;
};

}  // namespace touchline::edge
