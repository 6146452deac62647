// What a receipt says: that one segment showed one sponsor to its session.
#pragma once

#include "model/types.h"

namespace touchline {

struct impression {
  segment_number segment = 0;
  std::uint16_t sponsor = 0;
  std::uint64_t version = 0;  // of the preferences that chose the sponsor
};

}  // namespace touchline
