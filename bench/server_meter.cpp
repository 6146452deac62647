#include "server_meter.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <fstream>
#include <iterator>
#include <sstream>

namespace touchline::bench {
namespace {

/// The numbers after `label` on the line of a file in /proc that begins with it.
std::vector<double> numbers_after(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    if (std::string first; words >> first && first == label) {
      return {std::istream_iterator<double>(words), {}};
    }
  }
  return {};
}

/// The kernel times a core's rest exactly, but only samples its work at ticks, which bursts can dodge.
double rest_us(int core) {
  constexpr std::size_t idle = 3;
  constexpr std::size_t waiting_for_disk = 4;
  constexpr std::size_t stolen = 7;
  const std::vector<double> ticks = numbers_after("/proc/stat", fmt::format("cpu{}", core));
  return (ticks.at(idle) + ticks.at(waiting_for_disk) + ticks.at(stolen)) * 1e6 /
         static_cast<double>(sysconf(_SC_CLK_TCK));
}

bool keeps_to(pid_t process, const std::vector<int>& cores) {
  cpu_set_t allowed{};
  return sched_getaffinity(process, sizeof allowed, &allowed) == 0 &&
         std::ranges::count_if(cores, [&](int core) { return CPU_ISSET(core, &allowed); }) ==
             CPU_COUNT(&allowed);
}

double rss_of_servers(const std::vector<int>& cores) {
  double bytes = 0;
  for (std::vector<pid_t> left{getpid()}; !left.empty();) {
    const pid_t process = left.back();
    left.pop_back();
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process));
    left.insert(left.end(), std::istream_iterator<pid_t>(children), {});
    const std::vector<double> kib = numbers_after(fmt::format("/proc/{}/status", process), "VmRSS:");
    bytes += !kib.empty() && keeps_to(process, cores) ? kib.front() * 1024 : 0;
  }
  return bytes;
}

}  // namespace

void server_meter::sample() {
  using namespace std::chrono_literals;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  reading& taken = readings_.emplace_back(reading{.at_ms = now / 1ms});
  for (const int core : cores_) {
    taken.so_far.cpu_us += static_cast<double>(now / 1us) - rest_us(core);
  }
  taken.so_far.sent_bytes = numbers_after("/proc/net/dev", "lo:").at(0);
  taken.so_far.rss_bytes = rss_of_servers(cores_);
}

server_use server_meter::between(millis from_ms, millis to_ms) const {
  const server_use& before = nearest(from_ms).so_far;
  const server_use& after = nearest(to_ms).so_far;
  return {after.cpu_us - before.cpu_us, after.sent_bytes - before.sent_bytes, after.rss_bytes};
}

const server_meter::reading& server_meter::nearest(millis at_ms) const {
  return *std::ranges::min_element(readings_, {},
                                   [&](const reading& each) { return std::abs(each.at_ms - at_ms); });
}

}  // namespace touchline::bench
