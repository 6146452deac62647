// Which seeds a simulation runs. TOUCHLINE_FIRST_SEED and TOUCHLINE_SEEDS choose others.
#pragma once

#include <absl/strings/numbers.h>

#include <cstdlib>
#include <numeric>
#include <vector>

namespace touchline::testing {

inline std::vector<std::uint64_t> seeds(std::uint64_t usual_count) {
  const auto setting = [](const char* name, std::uint64_t usual) {
    const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): simulations have one thread
    std::uint64_t value = 0;
    return text != nullptr && absl::SimpleAtoi(text, &value) ? value : usual;
  };
  std::vector<std::uint64_t> all(setting("TOUCHLINE_SEEDS", usual_count));
  std::iota(all.begin(), all.end(), setting("TOUCHLINE_FIRST_SEED", 1));
  return all;
}

}  // namespace touchline::testing
