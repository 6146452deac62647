// Dates, as both HLS and DASH write them.
#pragma once

#include <absl/time/time.h>

#include <string>

#include "util/types.h"

namespace touchline::manifest {

inline std::string date_text(millis date_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(date_ms), absl::UTCTimeZone());
}

}  // namespace touchline::manifest
