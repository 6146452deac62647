// What every contender is asked to serve, and on which cores.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "publishing/match_generator.h"

namespace touchline::bench {

constexpr double limit_ms = 300;

struct workload {
  publishing::match_settings match;
  double choice_skew = 1.1;
  std::uint32_t peak_s = 10;  // after everyone has joined
  std::vector<int> server_cores;
  std::vector<int> viewer_cores;
  bool ordinary_mtu = false;       // of 1,500 bytes, where loopback's own is 65,536
  std::string ca_file;             // set if the server speaks HTTPS
  std::filesystem::path programs;  // the build folder
  std::filesystem::path scratch;
};

}  // namespace touchline::bench
