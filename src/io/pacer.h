// Keeps a burst under the speed of the machine's link. TCP paces each connection by itself, but thousands
// that each send a few packets at once overflow a switch's queue, and a lost packet costs its viewer 200 ms.
#pragma once

#include <algorithm>
#include <cstddef>

#include "util/types.h"

namespace touchline::io {

class pacer {
 public:
  /// 0 means no limit.
  explicit pacer(std::uint32_t mbit_s) : ms_per_byte_(mbit_s > 0 ? 8 / (mbit_s * 1000.0) : 0) {}

  [[nodiscard]] bool limited() const { return ms_per_byte_ > 0; }

  void sent(std::size_t bytes, millis now_ms) {
    link_free_ms_ =
        std::max(link_free_ms_, static_cast<double>(now_ms)) + static_cast<double>(bytes) * ms_per_byte_;
  }

  [[nodiscard]] bool ahead_of_link(millis now_ms) const {
    return link_free_ms_ > static_cast<double>(now_ms + lead_ms);
  }

 private:
  /// Enough to keep the link busy through a timer of 1 ms, which can take 2.
  static constexpr millis lead_ms = 2;

  double ms_per_byte_;
  double link_free_ms_ = 0;
};

}  // namespace touchline::io
