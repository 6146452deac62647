#include "origin/core_usage.h"

#include <absl/strings/numbers.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace touchline::origin {

double core_usage::busy_share() {
  constexpr std::size_t idle = 3;
  constexpr std::size_t waiting_for_disk = 4;
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  double busy = 0;
  double all = 0;
  std::ifstream figures("/proc/stat");
  for (std::string name, rest; figures >> name && name.starts_with("cpu"); std::getline(figures, rest)) {
    std::array<double, 8> ticks{};
    std::ranges::for_each(ticks, [&figures](double& each) { figures >> each; });
    if (unsigned core = 0; absl::SimpleAtoi(name.substr(3), &core) && CPU_ISSET(core, &allowed)) {
      const double sum = std::accumulate(ticks.begin(), ticks.end(), 0.0);
      all += sum;
      busy += sum - ticks[idle] - ticks[waiting_for_disk];
    }
  }
  const double passed = all - std::exchange(all_ticks_, all);
  const double used = busy - std::exchange(busy_ticks_, busy);
  return passed > 0 ? std::clamp(used / passed, 0.0, 1.0) : 0;
}

}  // namespace touchline::origin
