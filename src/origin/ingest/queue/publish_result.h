// The answer to a publishing request.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "util/types.h"

namespace touchline::origin {

struct publish_result {
  int status = 200;
  std::string text;                       // JSON below 400; otherwise the cause and the mend
  std::optional<std::uint64_t> expected;  // with 307, the match's version
  int parts_kept = 0;                     // of a segment that got 409 because it has closed short
  millis retry_after_ms = 1000;           // with 503
};

}  // namespace touchline::origin
