#include "ingest/capture_clock.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

namespace touchline::ingest {
namespace {

/// How much slower than ours a source's clock may run, and be followed.
constexpr double max_drift = 1e-4;

}  // namespace

void capture_clock::observe(std::string_view line, millis now_ms) {
  // "#tb 0: 1/90000" comes first, and then "0, DTS, PTS, ..." for each packet.
  const std::vector<std::string> fields = absl::StrSplit(std::string(line), absl::ByAnyChar(",:/"));
  double first = 0;
  double second = 0;
  if (fields.size() < 3 || !absl::SimpleAtod(fields[1], &first) || !absl::SimpleAtod(fields[2], &second)) {
    return;
  }
  if (fields[0] == "#tb 0") {
    tick_ms_ = 1000 * first / second;
  } else if (fields[0] == "0") {
    const double offset_ms = static_cast<double>(now_ms) - (first * tick_ms_);
    const double drift_ms = static_cast<double>(now_ms - observed_ms_) * max_drift;
    offset_ms_ = offset_ms_ ? std::min(*offset_ms_ + drift_ms, offset_ms) : offset_ms;
    observed_ms_ = now_ms;
  }
}

std::optional<millis> capture_clock::arrival_ms(millis media_ms) const {
  return offset_ms_ ? std::optional(media_ms + std::llround(*offset_ms_)) : std::nullopt;
}

}  // namespace touchline::ingest
