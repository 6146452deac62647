// The report in a screenful, under the same names as in the JSON.
#include <fmt/format.h>

#include <array>

#include "rehearsal/report.h"

namespace touchline::rehearsal {
namespace {

constexpr std::array<std::string_view, 12> left_out = {
    "format", "match", "start_ms", "answers", "conditions", "happenings",
    "findings", "by_second", "by_segment", "violations", "complete", "worst_window_p99_ms"};

std::string in_words(const base::json& value) {
  if (value.is_number_float()) {
    return fmt::format("{:.6g}", value.get<double>());
  }
  if (!value.is_object()) {
    return base::dump(value);
  }
  std::vector<std::string> members;
  for (const auto& [key, member] : value.items()) {
    members.push_back(member.is_object() ? fmt::format("{} ({})", key, in_words(member))
                                         : fmt::format("{} {}", key, in_words(member)));
  }
  return fmt::format("{}", fmt::join(members, ", "));
}

}  // namespace

std::string report_summary(const base::json& report) {
  std::string text;
  const auto line = [&](std::string_view key, std::string_view value) {
    text += fmt::format("{:<28} {}\n", key, value);
  };
  for (const auto& [key, value] : report.items()) {
    const bool untimed = value.is_object() && value.value("count", -1) == 0;
    if (std::ranges::count(left_out, key) == 0 && !untimed && !(value.is_object() && value.empty())) {
      line(key, in_words(value));
    }
  }
  for (const base::json& condition : report["conditions"]) {
    line("condition", condition.get<std::string>());
  }
  line("worst_window_p99_ms", in_words(report["worst_window_p99_ms"]) + "  (the headline)");
  line("violations", in_words(report["violations"]));
  return text;
}

}  // namespace touchline::rehearsal
