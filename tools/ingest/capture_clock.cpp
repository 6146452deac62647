#include "ingest/capture_clock.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <string>
#include <utility>
#include <vector>

namespace touchline::ingest {
namespace {

/// How much slower than ours a source's clock may run, and be followed.
constexpr double max_drift = 1e-4;
/// Packets come at their own pace if a stretch of media takes its own length to arrive, within the tolerance.
constexpr double pace_stretch_ms = 1000;
constexpr double pace_tolerance_ms = 25;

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
    observe({first * tick_ms_, static_cast<double>(now_ms) - (first * tick_ms_)}, now_ms);
  }
}

void capture_clock::observe(packet next, millis now_ms) {
  if (!checkpoint_) {
    checkpoint_ = next;
    first_offset_ms_ = min_offset_ms_ = next.offset_ms;
  } else if (next.media_ms >= checkpoint_->media_ms + pace_stretch_ms) {
    caught_up_ = caught_up_ || std::abs(next.offset_ms - checkpoint_->offset_ms) <= pace_tolerance_ms;
    checkpoint_ = next;
  }
  const double drift_ms = static_cast<double>(now_ms - std::exchange(observed_ms_, now_ms)) * max_drift;
  min_offset_ms_ = std::min(min_offset_ms_ + drift_ms, next.offset_ms);
}

std::optional<millis> capture_clock::arrival_ms(millis media_ms) const {
  if (!checkpoint_) {
    return std::nullopt;
  }
  const double cautious_ms =
      std::min(min_offset_ms_, first_offset_ms_ - static_cast<double>(max_backlog_ms_));
  return media_ms + std::llround(caught_up_ ? min_offset_ms_ : cautious_ms);
}

}  // namespace touchline::ingest
