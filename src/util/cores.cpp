#include "util/cores.h"

#include <sched.h>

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
