#include "util/tunable.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <string>

namespace touchline::util {

std::vector<tunable_info*>& all_tunables() {
  static std::vector<tunable_info*> all;
  return all;
}

void set_tunables(std::string_view assignments) {
  const std::vector<std::string> entries = absl::StrSplit(std::string(assignments), ',', absl::SkipEmpty());
  for (const std::string& entry : entries) {
    const std::pair<std::string, std::string> sides = absl::StrSplit(entry, absl::MaxSplits('=', 1));
    const auto found = std::ranges::find(all_tunables(), sides.first, &tunable_info::name);
    if (found == all_tunables().end()) {
      throw std::invalid_argument(
          fmt::format("there is no tunable '{}'; `touchline tunables` lists them", sides.first));
    }
    tunable_info& info = **found;
    double value = 0;
    const bool in_bounds = absl::SimpleAtod(sides.second, &value) && value >= info.min && value <= info.max;
    if (!in_bounds) {
      throw std::invalid_argument(
          fmt::format("the tunable {} takes a number from {} to {}", info.name, info.min, info.max));
    }
    info.value = value;
  }
}

}  // namespace touchline::util
