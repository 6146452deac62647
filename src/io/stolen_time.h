// How much of a virtual machine's time its hypervisor gives to others.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace touchline::io {

class stolen_time {
 public:
  explicit stolen_time(std::filesystem::path stat = "/proc/stat") : stat_(std::move(stat)) { take_share(); }

  /// Of all cores' time since the last call. 0 if the kernel does not say.
  double take_share() {
    std::ifstream file(stat_);
    std::string label;
    std::array<std::int64_t, 8> ticks{};  // the last are the stolen ones
    file >> label;
    for (std::int64_t& each : ticks) {
      file >> each;
    }
    if (!file) {
      return 0;
    }
    const std::int64_t all_now = std::reduce(ticks.begin(), ticks.end());
    const std::int64_t all = all_now - std::exchange(all_, all_now);
    const std::int64_t stolen = ticks.back() - std::exchange(stolen_, ticks.back());
    return stolen > 0 && stolen <= all ? static_cast<double>(stolen) / static_cast<double>(all) : 0;
  }

 private:
  std::filesystem::path stat_;
  std::int64_t all_ = 0;
  std::int64_t stolen_ = 0;
};

}  // namespace touchline::io
