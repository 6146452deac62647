// What an ad server has chosen for one session in one break. The session's replicas keep the latest.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "util/types.h"

namespace touchline {

struct ad_decision {
  millis claimed_ms = 0;           // cluster time at which the edge that wrote it took the viewer over
  std::uint32_t break_number = 0;  // 0 if there is none
  millis decided_ms = 0;           // cluster time
  std::string ads;                 // an ads.decided_ads

  bool operator==(const ad_decision&) const = default;
};

/// It is a total order, so all copies come to agree. Nothing from an edge that the viewer has left outranks
/// what the next has written.
inline bool outranks(const ad_decision& a, const ad_decision& b) {
  return std::tie(a.claimed_ms, a.break_number, a.decided_ms, a.ads) >
         std::tie(b.claimed_ms, b.break_number, b.decided_ms, b.ads);
}

}  // namespace touchline
