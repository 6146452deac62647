#include "overlay/input/event_time.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <cmath>

namespace touchline::overlay {
namespace {

/// As Unix seconds these are the years 2001 to 2286. As milliseconds they are too long for a recording and
/// too early for a date.
constexpr double min_unix_s = 1e9;
constexpr double max_unix_s = 1e10;
/// The year 5138 in milliseconds, and 1973 in microseconds.
constexpr millis max_unix_ms = 100'000'000'000'000;

parsed_stamp malformed() {
  return {.status = 400,
          .error = R"("time" must be a number of Unix milliseconds, or an ISO 8601 time with its zone, )"
                   R"(such as "2027-01-04T22:00:00.150Z")"};
}

parsed_stamp wrong_unit(const util::json& stamp, std::string_view unit) {
  return {.status = 422,
          .error = fmt::format(R"("time" {} looks like {}; give it in milliseconds)", stamp.dump(), unit)};
}

parsed_stamp parse_iso(const std::string& text) {
  absl::Time time;
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (absl::ParseTime(format, text, &time, nullptr)) {
      const millis time_ms =
          absl::ToInt64Milliseconds(absl::Ceil(time - absl::UnixEpoch(), absl::Milliseconds(1)));
      return time_ms >= min_unix_ms && time_ms < max_unix_ms ? parsed_stamp{time_ms} : malformed();
    }
  }
  return malformed();
}

}  // namespace

parsed_stamp parse_stamp(const util::json& stamp) {
  if (stamp.is_string()) {
    return parse_iso(stamp.get<std::string>());
  }
  if (!stamp.is_number() || stamp.get<double>() < 0) {
    return malformed();
  }
  const auto number = stamp.get<double>();
  if (number >= max_unix_ms) {
    return wrong_unit(stamp, "microseconds or nanoseconds");
  }
  if ((number >= min_unix_s && number < max_unix_s) ||
      (number < min_unix_ms && number != std::ceil(number))) {
    return wrong_unit(stamp, "seconds");
  }
  return {static_cast<millis>(std::ceil(number))};
}

}  // namespace touchline::overlay
