// Any text is converted, to events in order of time, or refused with a reason.
#include "publishing/statsbomb.h"

#include <algorithm>

#include "harness.h"

void fuzz_one(std::string_view input) {
  try {
    const auto match = touchline::publishing::convert_statsbomb(input, std::nullopt, {});
    require(std::ranges::is_sorted(
        match.events, {}, [](const auto& each) { return each.at("time").template get<std::int64_t>(); }));
  } catch (const std::runtime_error& refusal) {
    require(*refusal.what() != '\0');
  }
}
