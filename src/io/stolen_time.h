// How much of a virtual machine's time its hypervisor gives to others.
#pragma once

#include <algorithm>
#include <array>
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
    const ticks spent = take();
    return spent.stolen > 0 && spent.stolen <= spent.all ? spent.stolen / spent.all : 0;
  }
  /// The same time, for each unit that the cores had for their work. An idle core has nothing to steal.
  double take_per_busy() {
    constexpr double prior_ticks = 5;
    const ticks spent = take();
    return std::max(spent.stolen, 0.0) / (std::max(spent.all - spent.idle - spent.stolen, 0.0) + prior_ticks);
  }

 private:
  struct ticks {
    double all = 0;
    double idle = 0;
    double stolen = 0;
  };

  ticks take() {
    std::ifstream file(stat_);
    std::string label;
    std::array<double, 8> counts{};  // user, nice, system, idle, iowait, irq, softirq, steal
    file >> label;
    for (double& each : counts) {
      file >> each;
    }
    if (!file) {
      return {};
    }
    const ticks before = std::exchange(
        read_, {std::reduce(counts.begin(), counts.end()), counts[3] + counts[4], counts.back()});
    return {read_.all - before.all, read_.idle - before.idle, read_.stolen - before.stolen};
  }

  std::filesystem::path stat_;
  ticks read_;
};

}  // namespace touchline::io
