// Which matches count what reaches players that send no receipts.
#pragma once

#include "model/match.pb.h"

namespace touchline::model {

/// Any player shows what is in the picture: an overlay that is drawn there, or an ad.
inline bool counts_deliveries(const catalogue& choices) {
  return choices.pixels() || choices.has_advertising();
}

}  // namespace touchline::model
