#include "util/cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <system_error>

namespace touchline::util {

std::vector<int> allowed_cores() {
  cpu_set_t allowed{};
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot list this process's cores");
  }
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed) != 0) {
      cores.push_back(core);
    }
  }
  return cores;
}

std::optional<double> core_quota(const std::filesystem::path& membership,
                                 const std::filesystem::path& groups) {
  constexpr std::string_view unified = "0::/";
  std::ifstream lines(membership);
  std::string line;
  while (std::getline(lines, line) && !line.starts_with(unified)) {
  }
  std::optional<double> least;
  for (std::filesystem::path group = line.starts_with(unified) ? line.substr(unified.size()) : "";;
       group = group.parent_path()) {
    double quota_us = 0;
    double period_us = 0;
    if (std::ifstream(groups / group / "cpu.max") >> quota_us >> period_us) {  // "max" is no number
      least = std::min(least.value_or(quota_us / period_us), quota_us / period_us);
    }
    if (!group.has_relative_path()) {
      return least;
    }
  }
}

void keep_to_cores(std::span<const int> cores) {
  cpu_set_t only{};
  for (const int core : cores) {
    CPU_SET(core, &only);
  }
  if (sched_setaffinity(0, sizeof only, &only) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot keep to the chosen cores");
  }
}

}  // namespace touchline::util
