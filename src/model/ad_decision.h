// What an ad server has chosen for one session in one break. The session's replicas keep the latest.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "util/types.h"

namespace touchline {

struct ad_decision {
  std::uint32_t break_number = 0;  // 0 if there is none
  millis decided_ms = 0;           // cluster time
  std::string ads;                 // an ads.decided_ads

  bool operator==(const ad_decision&) const = default;
};

/// A later break's, or else the one that was made first. It is a total order, so all copies come to agree.
inline bool outranks(const ad_decision& a, const ad_decision& b) {
  return std::tie(b.break_number, a.decided_ms, a.ads) < std::tie(a.break_number, b.decided_ms, b.ads);
}

}  // namespace touchline
